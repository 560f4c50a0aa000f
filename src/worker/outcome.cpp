#include "worker/outcome.hpp"

namespace tarn::worker {

void Outcome::append(Outcome later) {
  if (later.math_error.number != 0) math_error = {};
  if (later.made_time.iteration >= 0) made_time = {};
  add(std::move(later));
}

void Outcome::add(Outcome other) {
  if (status.ok() && !other.statics.empty()) statics = std::move(other.statics);
  segments.insert(segments.end(), other.segments.begin(), other.segments.end());
  needs_new_workers |= other.needs_new_workers;
  has_spilled |= other.has_spilled;
  output.add(other.output);
  files.merge(other.files);
  math_error = std::max(math_error, other.math_error);
  made_time.add(other.made_time);
  raised_flags |= other.raised_flags;
  if (other.thread) thread = std::move(other.thread);
  if (status.ok() && !other.status.ok()) {
    status = std::move(other.status);
    suspect = other.suspect;
    needed = other.needed;
  }
  if (other.failure) {
    const bool crashed = other.failure->crashed || (failure && failure->crashed);
    if (!failure || other.failure->iteration < failure->iteration)
      failure = std::move(other.failure);
    failure->crashed = crashed;
  }
  if (other.overrun && (!overrun || other.overrun->iteration < overrun->iteration))
    overrun = other.overrun;
  std::move(other.partials.begin(), other.partials.end(), std::back_inserter(partials));
  add_to(read, other.read);
  add_to(overwritten, other.overwritten);
  groups_written.merge(other.groups_written);
  arrays_written.merge(other.arrays_written);
  for (const auto& [source, report] : other.sites) sites[source].add(report);
  traffic.add(other.traffic);
  census.add(std::move(other.census));
}

void add_to(blocks::BlockSets& sets, const blocks::BlockSets& more) {
  for (const auto& [array, blocks] : more) sets[array].add(blocks);
}

}  // namespace tarn::worker
