#include "caller/loops/sightings.hpp"

#include <algorithm>

namespace tarn::loops {

std::size_t Sightings::first_from(std::size_t position) const {
  return std::ranges::lower_bound(all_, position, {}, &Sighting::position) - all_.begin();
}

std::optional<std::size_t> Sightings::next_position_after(std::size_t position) const {
  const std::size_t next = first_from(position + 1);
  return next < all_.size() ? std::optional(all_[next].position) : std::nullopt;
}

blocks::BlockSets Sightings::unseen(blocks::BlockSets blocks) const {
  for (auto& [array, set] : blocks)
    if (const auto seen = seen_.find(array); seen != seen_.end()) set = set.without(seen->second);
  std::erase_if(blocks, [](const auto& entry) { return entry.second.empty(); });
  return blocks;
}

void Sightings::add(Sighting sighting) {
  if (sighting.blocks.empty()) return;
  if (sighting.digest) worker::add_to(seen_, sighting.blocks);
  all_.push_back(std::move(sighting));
}

void Sightings::note_written(const std::set<ArrayId>& arrays) {
  for (const ArrayId array : arrays) seen_.erase(array);
}

void Sightings::note_inputs(std::size_t position, blocks::BlockSets blocks) {
  if (!blocks.empty()) inputs_.push_back({position, std::move(blocks)});
}

bool Sightings::lacks_digest() const { return !all_.empty() && !all_.back().digest; }

void Sightings::roll_back(std::size_t position, const std::set<ArrayId>& unrepeatable) {
  seen_.clear();
  Sighting joined{position};
  for (std::vector<Sighting>* list : {&all_, &inputs_})
    for (; !list->empty() && list->back().position > position; list->pop_back())
      worker::add_to(joined.blocks, list->back().blocks);
  std::erase_if(joined.blocks,
                [&](const auto& entry) { return !unrepeatable.contains(entry.first); });
  add(std::move(joined));
}

void Sightings::forget_errors() {
  while (lacks_digest()) all_.pop_back();
}

}  // namespace tarn::loops
