#include "caller/loops/own_changes.hpp"

#include "store/catalog/hidden_names.hpp"

namespace tarn::loops {
namespace {

// Each question to the catalog carries this many arrays or names at most.
constexpr std::size_t kMostChangesTold = 256;
constexpr std::size_t kMostRunsFollowed = 1 << 12;

bool has_all(const RangeSet& set, std::uint64_t count) {
  return !set.empty() && set.runs().begin()->first == 0 && set.runs().begin()->second >= count;
}

}  // namespace

OwnChanges& own_changes() {
  static auto& changes = *new OwnChanges;
  return changes;
}

bool renews(const worker::ArrayEffects& effects, const KnownArray& array) {
  const auto read = effects.read.find(array.spec.id);
  const auto blocks = effects.overwritten.find(array.spec.id);
  return (read == effects.read.end() || read->second.empty()) &&
         blocks != effects.overwritten.end() && has_all(blocks->second, array.layout.block_count());
}

void OwnChanges::note_whole(ArrayId array, Use& use) {
  if (!use.was_read) reset_.insert(array);
  if (reset_.size() > kMostChangesTold) reset_.erase(reset_.begin());
  use = {.was_read = use.was_read, .is_overwritten = true};
}

void OwnChanges::note_saved(const Arrays& arrays, const worker::ArrayEffects& effects,
                            bool is_named) {
  if (is_named) {
    for (const ArrayId array : effects.arrays_written) forget(array);
    return;
  }
  const auto is_followed = [&](ArrayId array) {
    return number(array) < workspace::kFirstTransientId &&
           !catalog::is_hidden(arrays.opened_as(array));
  };
  const std::lock_guard lock(mutex_);
  for (const auto& [array, blocks] : effects.read)
    if (!blocks.empty() && (uses_.contains(array) || is_followed(array)))
      uses_[array].was_read = true;
  for (const auto& [array, blocks] : effects.overwritten) {
    const Arrays::Pointer known = arrays.find(array);
    if (!known || !is_followed(array)) continue;
    Use& use = uses_[array];
    use.blocks.add(blocks);
    if (has_all(use.blocks, known->layout.block_count())) note_whole(array, use);
  }
}

void OwnChanges::note_elements(const KnownArray& array, Index position, Index count,
                               bool is_assigned) {
  const std::lock_guard lock(mutex_);
  Use& use = uses_[array.spec.id];
  use.was_read |= !is_assigned;
  if (!is_assigned || use.elements.runs().size() > kMostRunsFollowed) return;
  use.elements.add(position, position + count);
  if (has_all(use.elements, array.layout.size())) note_whole(array.spec.id, use);
}

void OwnChanges::note_clearing(const std::string& name, bool had_array) {
  const std::lock_guard lock(mutex_);
  const auto has_name = [&](const std::string& prefix) { return name.starts_with(prefix); };
  if (cleared_.size() < kMostChangesTold &&
      (had_array || std::ranges::none_of(searched_, has_name)))
    cleared_[name] |= had_array;
}

void OwnChanges::note_search(const std::string& prefix) {
  const std::lock_guard lock(mutex_);
  searched_.insert(searched_.size() < kMostChangesTold ? prefix : "");
}

void OwnChanges::forget(ArrayId array) {
  const std::lock_guard lock(mutex_);
  uses_.erase(array);
  reset_.erase(array);
}

bool OwnChanges::is_overwritten(ArrayId array) const {
  const std::lock_guard lock(mutex_);
  return uses_.contains(array) && uses_.at(array).is_overwritten;
}

std::set<ArrayId> OwnChanges::begin_step_of(const std::string& job) {
  const std::lock_guard lock(mutex_);
  cleared_.clear();
  searched_.clear();
  std::set<ArrayId> reset = reset_;
  if (accepted_.contains(job))
    for (const ArrayId array : accepted_.at(job)) reset.erase(array);
  return reset;
}

catalog::Cleared OwnChanges::accept(const std::string& job) {
  const std::lock_guard lock(mutex_);
  if (!reset_.empty()) accepted_[job] = reset_;
  return cleared_;
}

}  // namespace tarn::loops
