#include "worker/sweeps.hpp"

#include "worker/launch.hpp"

namespace tarn::worker {

using stencil_form::Held;

Sweeps::Sweeps(Launch& launch, const Loop& loop)
    : launch_(launch), pass_(*loop.stencil), extents_(loop.layout.extents) {
  for (const Slot slot : pass_.arrays) {
    if (launch.view(slot) != nullptr) continue;
    launch.give_up(fault(Code::kInvalid, workspace::kDeadHandle));
    return;
  }
  std::vector<GroupId> groups;
  for (const auto& [group, runner] : loop.runners)
    if (runner == launch.host().self.node) groups.push_back(group);
  const workspace::OpenArray& swept = *launch.view(pass_.arrays.front())->array;
  const std::size_t fewest_tiles = 2 * launch.host().threads - 1;
  for (const layout::Region& region : stencil_form::regions_of(swept.layout, groups)) {
    std::ranges::copy(tiles_of(region, extents_, pass_, swept.element_size, fewest_tiles),
                      std::back_inserter(tiles_));
    for (const layout::Region& needed :
         stencil_form::unwrapped(grown(region, extents_, pass_, pass_.depth), extents_))
      for (const Slot slot : pass_.arrays) find_halos(slot, needed);
  }
  halos_due_ = halos_.size();
}

void Sweeps::find_halos(Slot slot, const layout::Region& needed) {
  const workspace::OpenArray& array = *launch_.view(slot)->array;
  for (const BlockNumber block : array.layout.blocks_in(needed)) {
    read_[array.spec.id].add(block);
    const workspace::Home* home = launch_.home_of({slot, block});
    if (home == nullptr || home->node == launch_.host().self.node) continue;
    const detail::Lattice part = layout::overlap_of(array.layout, block, needed).in_block;
    layout::Region& box =
        halos_.try_emplace({slot, block}, Halo{home->node, {part.first, part.count}})
            .first->second.box;
    for (int a = 0; a < kMaxRank; ++a) {
      const Index end = std::max(box.first[a] + box.extents[a], part.first[a] + part.count[a]);
      box.first[a] = std::min(box.first[a], part.first[a]);
      box.extents[a] = end - box.first[a];
    }
  }
}

void Sweeps::fetch_halos() {
  for (auto& [key, halo] : halos_) {
    const FetchBlock fetch{launch_.ref(), key.first, key.second,
                           std::pair(halo.box.first, halo.box.extents)};
    launch_.call<FetchBlock>(halo.home, fetch,
                             [this, values = &halo.values](FetchBlock::Reply reply, Duration) {
                               *values = std::move(reply.contents);
                               if (--halos_due_ == 0) launch_.host().wake_threads();
                             });
  }
}

const stencil_form::Tile* Sweeps::next_tile() {
  const std::size_t next = next_tile_++;
  return next < tiles_.size() ? &tiles_[next] : nullptr;
}

Sweeps::Result Sweeps::sweep(const stencil_form::Tile& tile) {
  using HeldBlocks = absl::flat_hash_map<BlockNumber, Held>;
  std::vector<HeldBlocks> held(pass_.arrays.size() + 1);  // The last is the output's.
  const auto blocks_of = [&](Slot slot, const HeldBlocks& blocks) {
    const workspace::OpenArray& array = *launch_.view(slot)->array;
    return stencil_form::Blocks{
        &array.layout, array.element_size,
        [&blocks](BlockNumber block) -> const Held& { return blocks.at(block); }};
  };
  std::vector<stencil_form::Blocks> inputs;
  for (std::size_t k = 0; k < pass_.arrays.size(); ++k) {
    inputs.push_back(blocks_of(pass_.arrays[k], held[k]));
    for (const layout::Region& needed :
         stencil_form::unwrapped(grown(tile.region, extents_, pass_, pass_.depth), extents_)) {
      for (const BlockNumber block : inputs[k].layout->blocks_in(needed)) {
        const std::optional<Held> found = input(pass_.arrays[k], block);
        if (!found) return Result::kGivenUp;
        held[k].emplace(block, *found);
      }
    }
  }
  for (const BlockNumber block : inputs.front().layout->blocks_in(tile.region)) {
    const std::optional<Held> found = output(block, tile.region);
    if (!found) return Result::kGivenUp;
    held.back().emplace(block, *found);
  }
  const bool swept = sweep_tile(tile, pass_, launch_.kernel(), launch_.state(), inputs,
                                blocks_of(pass_.arrays.front(), held.back()));
  return swept ? Result::kSwept : Result::kBeyondRadius;
}

std::optional<Held> Sweeps::input(Slot slot, BlockNumber block) {
  const View& view = *launch_.view(slot);
  Held held{nullptr, view.array->layout.indices_of(block).first, view.array->spec.layout.block};
  const std::byte* values = nullptr;
  if (const auto halo = halos_.find({slot, block}); halo != halos_.end()) {
    for (int a = 0; a < kMaxRank; ++a) held.first[a] += halo->second.box.first[a];
    held.extents = halo->second.box.extents;
    values = (halo->second.values.empty() ? workspace::zero_block(0) : halo->second.values).data();
  } else if (view.find(block) != nullptr || launch_.load({slot, block}).ok()) {
    values = view.find(block);
  }
  held.values = const_cast<std::byte*>(values);
  return values != nullptr ? std::optional(held) : std::nullopt;
}

std::optional<Held> Sweeps::output(BlockNumber block, const layout::Region& tile) {
  const workspace::OpenArray& array = *launch_.view(pass_.arrays.front())->array;
  const auto dense = launch_.dense_writes({array.spec.slot, block});
  if (!dense.ok()) return std::nullopt;
  dense->mark({array.spec.layout.block, layout::overlap_of(array.layout, block, tile).in_block});
  return Held{dense->values(), array.layout.indices_of(block).first, array.spec.layout.block};
}

}  // namespace tarn::worker
