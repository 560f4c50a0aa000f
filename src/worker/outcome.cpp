#include "worker/outcome.hpp"

namespace tarn::worker {

void Outcome::append(Outcome later) {
  if (later.math_error.number != 0) math_error = {};
  if (later.made_time.iteration >= 0) made_time = {};
  add(std::move(later));
}

void Outcome::add(Outcome other) {
  if (!status.ok()) other.statics = {};
  arrays().add(std::move(other.arrays()));
  process().add(std::move(other.process()));
  needs_new_workers |= other.needs_new_workers;
  has_spilled |= other.has_spilled;
  iterations += other.iterations;
  writes_sent += other.writes_sent;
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
  for (const auto& [source, report] : other.sites) sites[source].add(report);
  traffic.add(other.traffic);
  std::ranges::move(other.parts, std::back_inserter(parts));
  load_report.add(std::move(other.load_report));
}

}  // namespace tarn::worker
