#include "caller/loops/footing.hpp"

#include <fmt/format.h>

namespace tarn::loops {
namespace {

Status unlisted(const std::vector<std::string>& names) {
  return fault(Code::kInvalid,
               "it uses \"{}\", which another program writes too, and which its tarn::exclusive "
               "does not list. Nothing was written. List every array that the step shares with "
               "other writers",
               fmt::join(names, "\" and \""));
}

Status lost_snapshot() {
  return fault(Code::kExpired,
               "it lost its snapshot, and another program had changed data that it had read. Nodes "
               "keep a snapshot for 10 minutes while its program is suspended or cut off, or for "
               "3 seconds if they restart or their disks fill up meanwhile. Nothing was written. "
               "Run the step again");
}

}  // namespace

Status conflict() {
  return fault(Code::kConflict,
               "another program changed data that the step had read. Nothing was written. Run the "
               "step again, or lock the arrays first with tarn::exclusive");
}

Footing::Footing(Reach reach, std::set<ArrayId> exclusive, bool may_be_brief)
    : reach_(std::move(reach)), may_be_brief_(may_be_brief), listed_(std::move(exclusive)) {}

bool Footing::lacks_arrays(const Arrays& arrays) const {
  return !reach_.array && reach_.fixed.empty() && arrays.slots() != basis_.arrays.slots;
}

void Footing::widen(std::optional<GroupId> group) {
  if (group && reach_.groups) reach_.groups->insert(*group);
  if (!group || reach_.when_wrong) reach_.groups.reset();
  reach_.likely.reset();
  if (reach_.when_wrong) reach_.when_wrong();
  locks_are_stale_ = true;
}

void Footing::lock_more(const worker::ArrayEffects& effects) {
  guarded_.clear();
  locks_are_stale_ = true;
  locked_.insert(effects.arrays_written.begin(), effects.arrays_written.end());
  for (const auto& [array, blocks] : effects.read) locked_.insert(array);
}

void Footing::drop_locks() {
  basis_.locks = {};
  locked_.clear();
}

Result<Basis> Footing::take_next(Program& program, bool lasting) {
  if (std::exchange(locks_are_stale_, false)) basis_.locks = {};
  return take_basis(program, reach_, {locked_, may_be_brief_ || guarded_.empty()}, basis_.locks,
                    lasting);
}

void Footing::move_to(Basis next) {
  basis_ = std::move(next);
  for (const auto& [slot, array] : basis_.arrays.live)
    if (array->spec.is_temporary()) reach_.temporaries.emplace(slot, array);
  ++number_;
  is_lost_ = is_stale_ = false;
}

// Nobody can change a locked array, so a change to one shows that the lock has lapsed.
Status Footing::check_locks(Program& program, const worker::ArrayEffects& effects) const {
  blocks::BlockSets read = effects.read;
  std::erase_if(read, [&](const auto& entry) { return !guarded_.contains(entry.first); });
  return !read.empty() && basis_.validate(program, read).code == Code::kConflict ? lost_locks()
                                                                                 : Status{};
}

// An exclusive step never conflicts, so any other program's change to what it read has a cause that
// the user must remove.
Status Footing::explain_conflict(Program& program, const worker::ArrayEffects& effects,
                                 bool only_reads) const {
  // A step that writes would have met this conflict anyway, when it came to be saved.
  if (!is_exclusive()) return is_lost_ && only_reads ? lost_snapshot() : conflict();
  if (Status held = check_locks(program, effects); !held.ok()) return held;
  std::vector<std::string> names;
  for (const auto& [slot, array] : basis_.arrays.live) {
    const ArrayId id = array->spec.id;
    if (listed_.contains(id)) continue;
    const auto read = effects.read.find(id);
    const bool changed =
        read != effects.read.end() && basis_.validate(program, {*read}).code == Code::kConflict;
    if (changed || (guarded_.empty() && effects.arrays_written.contains(id)))
      names.push_back(array->spec.name);
  }
  return names.empty() ? lost_locks() : unlisted(names);
}

Status Footing::lost_locks() const {
  if (has_brief_locks()) return recovery::outlasted_brief_locks();
  return fault(Code::kExpired,
               "it lost its locks, because the cluster heard nothing from this program for several "
               "seconds, and another program then changed data that it had read. Nothing was "
               "written. Run the step again once this program is no longer paused or cut off");
}

}  // namespace tarn::loops
