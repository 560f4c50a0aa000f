#include "worker/launch/sweeps.hpp"

#include "worker/launch/block_transfer.hpp"
#include "worker/launch/launch.hpp"

namespace tarn::worker {

using stencil_form::Held;
using stencil_form::Tile;
using workspace::BlockKey;

namespace {

// The blocks of one array that a tile keeps in memory.
class HeldBlocks {
 public:
  explicit HeldBlocks(const workspace::OpenArray& array) : array_(&array) {}

  // `values` has a box of the block, or is empty for zeros.
  void add(BlockNumber block, Buffer values, const layout::Region& box) {
    const std::byte* data = (values.empty() ? workspace::zero_block(0) : values).data();
    Held held{const_cast<std::byte*>(data), array_->layout.indices_of(block).first, box.extents};
    for (int a = 0; a < kMaxRank; ++a) held.first[a] += box.first[a];
    blocks_.try_emplace(block, held, std::move(values));
  }
  void add(BlockNumber block, Buffer values) {
    add(block, std::move(values), {.extents = array_->spec.layout.block});
  }

  stencil_form::Blocks blocks() const {
    return {&array_->layout, array_->spec.type, array_->element_size,
            [this](BlockNumber block) -> const Held& { return blocks_.at(block).first; }};
  }

 private:
  const workspace::OpenArray* array_;
  absl::flat_hash_map<BlockNumber, std::pair<Held, Buffer>> blocks_;
};

}  // namespace

Sweeps::Sweeps(Launch& launch, const LaunchedLoop& loop)
    : launch_(launch), pass_(*loop.stencil), extents_(loop.layout.extents) {
  for (const Slot slot : pass_.arrays) {
    if (launch.blocks().view(slot) != nullptr) continue;
    launch.give_up(workspace::dead_handle());
    return;
  }
  const workspace::OpenArray& swept = *launch.blocks().view(pass_.arrays.front())->array;
  // The plan takes memory for every block, so it isn't made for a pass that will be refused.
  std::uint64_t blocks = 0;
  const std::vector<detail::Stretch> own =
      launch.starts().blocks_on(launch.host().self.node, swept.layout);
  for (const detail::Stretch& stretch : own) blocks += stretch.count;
  if (Status status = launch.workspace().check_room_for(blocks * pass_.swept); !status.ok()) {
    launch.give_up(std::move(status));
    return;
  }
  const std::vector<layout::Region> regions = stencil_form::regions_of(swept.layout, own);
  stencil_form::Means means{std::max(launch.threads(), 1U), launch.working_bytes()};
  for (const layout::Region& region : regions)
    means.elements += detail::Lattice{.count = region.extents}.size();
  for (const layout::Region& region : regions) {
    Halos of_band;
    Index band = -1;
    for (const Tile& tile : tiles_of(region, swept.layout, pass_, swept.element_size, means)) {
      if (tile.region.first[tile.wave_axis] != band) of_band.clear();
      band = tile.region.first[tile.wave_axis];
      tiles_.push_back(tile);
      halos_.push_back(halos_of(tile, of_band));
    }
  }
  most_threads_ = means.threads;
  if (!launch.is_on_disk(swept.spec.slot)) return;
  for (const Tile& tile : tiles_) {
    most_threads_ = std::min(
        most_threads_, threads_within_memory(tile, swept.layout, pass_, swept.element_size, means));
  }
}

// Calls `visit(position, key, needed)` for each block that overlaps a region that the tile reads.
// The position is its array's in the pass.
template <class Visit>
void Sweeps::for_each_input(const Tile& tile, Visit visit) const {
  for (const layout::Region& needed :
       stencil_form::unwrapped(grown(tile.region, extents_, pass_, pass_.depth), extents_))
    for (std::size_t k = 0; k < pass_.arrays.size(); ++k)
      for (const BlockNumber block :
           launch_.blocks().view(pass_.arrays[k])->array->layout.blocks_in(needed))
        visit(k, BlockKey{pass_.arrays[k], block}, needed);
}

Sweeps::Halos Sweeps::halos_of(const Tile& tile, Halos& of_band) {
  Halos halos;
  for_each_input(tile, [&](std::size_t, const BlockKey& key, const layout::Region& needed) {
    const workspace::OpenArray& array = *launch_.blocks().view(key.first)->array;
    read_[array.spec.id].add(key.second);
    const std::optional<NodeId> home = launch_.blocks().home_of(key);
    if (!home || home == launch_.host().self.node) return;
    const detail::Lattice part = layout::overlap_of(array.layout, key.second, needed).in_block;
    std::shared_ptr<BandHalo>& halo = of_band[key];
    if (!halo) halo = std::make_shared<BandHalo>(BandHalo{*home, {part.first, part.count}});
    layout::Region& box = halo->box;
    for (int a = 0; a < kMaxRank; ++a) {
      const Index end = std::max(box.first[a] + box.extents[a], part.first[a] + part.count[a]);
      box.first[a] = std::min(box.first[a], part.first[a]);
      box.extents[a] = end - box.first[a];
    }
    halos.emplace(key, halo);
  });
  return halos;
}

void Sweeps::fetch_halos() {
  if (launch_.is_over()) return;
  // A lot begins while the threads finish the one before.
  for (std::size_t k = 0; asked_ == 0 && k < most_threads_ && launch_.workspace().lot(); ++k)
    ask_ahead(k);
  const std::size_t room = launch_.all_working_bytes() / 2;
  for (; asked_ < tiles_.size() && bytes_asked_.back() - bytes_asked_[started_] <= room; ++asked_) {
    std::size_t bytes = bytes_asked_.back();
    for (const auto& [key, halo] : halos_[asked_])
      if (!std::exchange(halo->asked, true)) bytes += fetch(key, halo);
    bytes_asked_.push_back(bytes);
  }
  release_tiles();
}

// Returns the bytes that will come.
std::size_t Sweeps::fetch(const BlockKey& key, const std::shared_ptr<BandHalo>& halo) {
  const FetchBlock request{launch_.ref(), key.first, key.second,
                           std::pair(halo->box.first, halo->box.extents)};
  fetch_block(launch_, halo->home, FetchHalo{request}, [this, halo](Buffer values) {
    halo->values = std::move(values);
    halo->came = true;
    release_tiles();
  });
  return detail::Lattice{.count = halo->box.extents}.size() *
         launch_.blocks().view(key.first)->array->element_size;
}

void Sweeps::release_tiles() {
  const std::size_t before = ready_;
  const auto came = [](const auto& entry) { return entry.second->came; };
  while (ready_ < asked_ && std::ranges::all_of(halos_[ready_], came)) ++ready_;
  if (ready_ > before) launch_.host().wake_threads();
}

// The first threads to ask are those that sweep.
bool Sweeps::may_sweep() {
  const std::lock_guard lock(mutex_);
  if (threads_.size() < most_threads_) threads_.insert(std::this_thread::get_id());
  return threads_.contains(std::this_thread::get_id());
}

const Tile* Sweeps::next_tile() {
  if (!may_sweep()) return nullptr;
  std::size_t next = started_;
  do {
    if (next == ready_) return nullptr;
  } while (!started_.compare_exchange_weak(next, next + 1));
  if (asked_ < tiles_.size())
    launch_.host().loop.post([this, launch = launch_.shared_from_this()] { fetch_halos(); });
  // Threads that found no tile ready must hear that none is left.
  if (next + 1 == tiles_.size()) {
    launch_.host().wake_threads();
    if (workspace::LotSpace* lot = launch_.workspace().lot()) lot->note_all_started();
  }
  ask_ahead(next + most_threads_);
  return &tiles_[next];
}

void Sweeps::ask_ahead(std::size_t tile) const {
  if (tile >= tiles_.size()) return;
  for_each_input(tiles_[tile], [&](std::size_t, const BlockKey& key, const layout::Region&) {
    launch_.blocks().ask_ahead(key);
  });
}

Sweeps::Result Sweeps::sweep(const Tile& tile, MathError& latest) {
  const Halos halos = std::move(halos_[&tile - tiles_.data()]);
  std::vector<HeldBlocks> held;
  held.reserve(pass_.arrays.size());
  for (const Slot slot : pass_.arrays) held.emplace_back(*launch_.blocks().view(slot)->array);
  for_each_input(tile, [&](std::size_t k, const BlockKey& key, const layout::Region&) {
    if (launch_.is_over()) return;
    if (const auto halo = halos.find(key); halo != halos.end())
      return held[k].add(key.second, halo->second->values, halo->second->box);
    if (tarn::Result<Buffer> values = launch_.blocks().hold(key); values.ok())
      held[k].add(key.second, std::move(*values));
  });
  if (launch_.is_over()) return Result::kGivenUp;

  std::vector<std::pair<std::shared_ptr<workspace::Draft>, detail::Lattice>> filled;
  for (const Slot slot : std::span(pass_.arrays).first(pass_.swept)) {
    const workspace::OpenArray& swept = *launch_.blocks().view(slot)->array;
    HeldBlocks& output = held.emplace_back(swept);
    for (const BlockNumber block : swept.layout.blocks_in(tile.region)) {
      const auto draft = launch_.writes().draft({slot, block});
      if (!draft.ok()) return Result::kGivenUp;
      const auto memory = launch_.or_give_up((*draft)->open_unmarked());
      if (!memory.ok()) return Result::kGivenUp;
      filled.emplace_back(*draft, layout::overlap_of(swept.layout, block, tile.region).in_block);
      // It is frozen only to be held. Nothing reads it before the next launch.
      output.add(block, memory->freeze());
    }
  }
  std::vector<stencil_form::Blocks> blocks;
  std::ranges::transform(held, std::back_inserter(blocks), &HeldBlocks::blocks);
  // In huge pages, the rings spread evenly over the cache's sets.
  std::optional<workspace::BlockMemory> rings;
  const auto allocate = [&](std::size_t bytes) { return rings.emplace(bytes).data(); };
  const std::optional<MathError> error = sweep_tile(tile, pass_, launch_.kernel(), launch_.state(),
                                                    std::span(blocks).first(pass_.arrays.size()),
                                                    std::span(blocks).last(pass_.swept), allocate);
  if (!error) return Result::kBeyondRadius;
  latest = std::max(latest, *error);
  for (const auto& [draft, box] : filled) draft->note_filled(box);
  return Result::kSwept;
}

}  // namespace tarn::worker
