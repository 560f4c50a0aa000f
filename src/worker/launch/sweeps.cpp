#include "worker/launch/sweeps.hpp"

#include "worker/launch/halos.hpp"
#include "worker/launch/launch.hpp"
#include "worker/launch/tile_loans.hpp"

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

Index size_of(const Tile& tile) { return detail::Lattice{.count = tile.region.extents}.size(); }

}  // namespace

Sweeps::Sweeps(Launch& launch, const LaunchedLoop& loop)
    : launch_(launch), pass_(*loop.stencil), extents_(loop.layout.extents) {
  for (const Slot slot : pass_.arrays) {
    if (launch.blocks().view(slot) != nullptr) continue;
    launch.give_up(workspace::dead_handle());
    return;
  }
  const workspace::OpenArray& swept = launch.array(pass_.arrays.front());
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
  std::vector<Tile> tiles;
  for (const layout::Region& region : regions)
    std::ranges::copy(tiles_of(region, swept.layout, pass_, swept.element_size, means),
                      std::back_inserter(tiles));
  is_on_disk_ = launch.is_on_disk(swept.spec.slot);
  most_threads_ = means.threads;
  for (const Tile& tile : is_on_disk_ ? std::span(tiles) : std::span<Tile>()) {
    most_threads_ = std::min(
        most_threads_, threads_within_memory(tile, swept.layout, pass_, swept.element_size, means));
  }
  const bool is_random = launch.message().policy.kind == placement::Policy::Kind::kRandom;
  const bool uses_replicas = launch.workspace().lot() == nullptr && (is_on_disk_ || is_random);
  halos_ = std::make_unique<Halos>(launch, *this, uses_replicas);
  add(tiles, nullptr);
  // What is lent is uploaded, which is wasted unless its step saves it as it is.
  const auto is_transient = [&](Slot slot) { return launch.array(slot).spec.is_transient(); };
  if (uses_replicas && loop.save && (loop.save->ends_step || is_random) && !launch.has_failed() &&
      std::ranges::none_of(std::span(pass_.arrays).first(pass_.swept), is_transient))
    loans_ = std::make_unique<TileLoans>(launch, *this, std::move(tiles), loop.save->transaction);
}

Sweeps::~Sweeps() = default;

// Calls `visit(position, key, needed)` for each block that overlaps a region that the tile reads.
// The position is its array's in the pass.
template <class Visit>
void Sweeps::for_each_input(const Tile& tile, Visit visit) const {
  for (const layout::Region& needed :
       stencil_form::unwrapped(grown(tile.region, extents_, pass_, pass_.depth), extents_))
    for (std::size_t k = 0; k < pass_.arrays.size(); ++k)
      for (const BlockNumber block : launch_.array(pass_.arrays[k]).layout.blocks_in(needed))
        visit(k, BlockKey{pass_.arrays[k], block}, needed);
}

std::set<BlockKey> Sweeps::inputs_of(std::span<const Tile> tiles) const {
  std::set<BlockKey> keys;
  for (const Tile& tile : tiles)
    for_each_input(tile, [&](std::size_t, const BlockKey& key, const auto&) { keys.insert(key); });
  return keys;
}

void Sweeps::add(std::span<const Tile> tiles, const std::shared_ptr<BorrowedRun>& borrowed) {
  std::vector<Job*> added;
  std::vector<BlockKey> own;
  HalosByBlock of_band, of_last_band;
  for (const Tile& tile : tiles) {
    const auto front = [](const Tile& one) {
      return std::pair(one.wave_axis, one.region.first[one.wave_axis]);
    };
    if (added.empty() || front(tile) != front(*added.back())) {
      of_last_band = std::exchange(of_band, {});
      ++bands_;
    }
    Job& job = jobs_.emplace_back(Job{tile, bands_, borrowed});
    for_each_input(tile, [&](std::size_t, const BlockKey& key, const layout::Region& needed) {
      const workspace::OpenArray& array = launch_.array(key.first);
      read_[array.spec.id].add(key.second);
      const std::optional<NodeId> home = launch_.blocks().home_of(key);
      if (is_on_disk_ && home == launch_.host().self.node) own.push_back(key);
      if (!home || home == launch_.host().self.node) return;
      std::shared_ptr<Halo>& halo = of_band[key];
      const detail::Lattice part = layout::overlap_of(array.layout, key.second, needed).in_block;
      // On disk, each halo costs a read of its whole block.
      if (const auto earlier = of_last_band.find(key);
          !halo && is_on_disk_ && earlier != of_last_band.end() && earlier->second->overlaps(part))
        halo = earlier->second;
      if (!halo) halo = std::make_shared<Halo>(key, *home);
      halo->cover(part);
      job.halos.emplace(key, halo);
    });
    added.push_back(&job);
    left_ += size_of(tile);
  }
  const std::lock_guard lock(mutex_);
  std::ranges::copy(added, std::back_inserter((borrowed ? borrowed_ : own_).unasked));
  for (const BlockKey& key : own) ++readers_[key];
  open_ += added.size();
}

bool Sweeps::withdraw(std::size_t first, std::size_t count) {
  const auto run =
      std::ranges::subrange(jobs_.begin() + static_cast<std::ptrdiff_t>(first),
                            jobs_.begin() + static_cast<std::ptrdiff_t>(first + count));
  std::unique_lock lock(mutex_);
  if (std::ranges::any_of(run, &Job::is_taken)) return false;
  for (Job& job : run) {
    take(job);
    job.halos.clear();
  }
  std::erase_if(own_.unasked, std::mem_fn(&Job::is_taken));
  std::erase_if(asked_, std::mem_fn(&Job::is_taken));
  open_ -= count - 1;
  lock.unlock();
  for (const Job& job : run) note_inputs_used(job);
  return true;
}

void Sweeps::take(Job& job) {
  job.is_taken = true;
  window_of(job).bytes -= job.bytes_asked;
  left_ -= size_of(job);
}

void Sweeps::close_one() {
  // Threads that found no tile ready must hear that none is left.
  if (--open_ > 0) return;
  launch_.host().wake_threads();
  if (workspace::LotSpace* lot = launch_.workspace().lot()) lot->note_all_started();
}

void Sweeps::fetch_halos() {
  if (launch_.is_over()) return;
  std::vector<std::shared_ptr<Halo>> wanted;
  std::unique_lock lock(mutex_);
  for (Window* window : {&borrowed_, &own_}) {
    auto& [unasked, bytes] = *window;
    for (; !unasked.empty() && bytes <= launch_.all_working_bytes() / 2; unasked.pop_front()) {
      Job& job = *unasked.front();
      // Borrowed tiles follow the present band, so that its own are left for others to take.
      const auto comes_later = [&](const Job* other) {
        return !other->borrowed && other->band != asked_.front()->band;
      };
      asked_.insert(job.borrowed ? std::ranges::find_if(asked_, comes_later) : asked_.end(), &job);
      for (const auto& [key, halo] : job.halos) {
        if (std::exchange(halo->is_asked, true)) continue;
        job.bytes_asked += halo->elements() * launch_.array(key.first).element_size;
        wanted.push_back(halo);
      }
      bytes += job.bytes_asked;
    }
  }
  // A lot begins while the threads finish the one before.
  const std::vector<const Job*> soon =
      launch_.workspace().lot() != nullptr ? next_to_read() : std::vector<const Job*>();
  lock.unlock();
  ask_ahead(soon);
  for (const std::shared_ptr<Halo>& halo : wanted) halos_->fetch(halo);
  if (has_ready_tile()) launch_.host().wake_threads();
}

bool Sweeps::has_ready_tile() {
  const std::lock_guard lock(mutex_);
  return first_ready() != asked_.end();
}

bool Sweeps::Job::is_ready() const {
  return std::ranges::all_of(halos, [](const auto& entry) { return entry.second->came.load(); });
}

// A band whose halos are late is passed over, or one slow home would stop all its neighbours.
// Single tiles are not, as their blocks would be left half written, and their runs could not be
// lent.
std::deque<Sweeps::Job*>::iterator Sweeps::first_ready() {
  auto first = asked_.begin();
  if (first == asked_.end() || (*first)->is_ready()) return first;
  while (first != asked_.end()) {
    const auto is_later = [band = (*first)->band](const Job* job) { return job->band != band; };
    const auto end = std::find_if(first, asked_.end(), is_later);
    const std::deque<Job*>& unasked = window_of(**first).unasked;
    const bool is_whole = unasked.empty() || is_later(unasked.front());
    if (is_whole && std::all_of(first, end, std::mem_fn(&Job::is_ready))) break;
    first = end;
  }
  return first;
}

const Tile* Sweeps::next_tile() {
  std::unique_lock lock(mutex_);
  // The first threads to ask are those that sweep.
  if (threads_.size() < most_threads_) threads_.insert(std::this_thread::get_id());
  const auto ready = first_ready();
  if (ready == asked_.end() || !threads_.contains(std::this_thread::get_id())) return nullptr;
  Job& job = **ready;
  asked_.erase(ready);
  take(job);
  const bool has_unasked = !window_of(job).unasked.empty();
  const std::vector<const Job*> soon = next_to_read();
  lock.unlock();
  started_ += size_of(job);
  if (has_unasked)
    launch_.host().loop.post([this, launch = launch_.shared_from_this()] { fetch_halos(); });
  close_one();
  ask_ahead(soon);
  return &job;
}

std::vector<const Sweeps::Job*> Sweeps::next_to_read() {
  std::vector<const Job*> soon;
  std::size_t room = most_threads_;
  for (const bool is_ready : {true, false}) {
    for (auto job = asked_.begin(); room > 0 && job != asked_.end(); ++job) {
      if ((*job)->is_ready() != is_ready) continue;
      --room;
      if (!std::exchange((*job)->is_read_ahead, true)) soon.push_back(*job);
    }
  }
  return soon;
}

void Sweeps::ask_ahead(std::span<const Job* const> jobs) const {
  for (const Job* job : jobs) {
    for_each_input(*job, [&](std::size_t, const BlockKey& key, const layout::Region&) {
      launch_.blocks().ask_ahead(key);
    });
  }
}

Sweeps::Result Sweeps::sweep(const Tile& tile, MathError& latest) {
  // It is one that next_tile() gave, and so is this thread's alone.
  Job& job = const_cast<Job&>(static_cast<const Job&>(tile));
  const Result result = sweep_held(job, latest);
  note_inputs_used(job);
  // A borrowed tile counts once its home has adopted it.
  if (result == Result::kSwept && !job.borrowed) swept_ += size_of(job);
  return result;
}

// By age alone, the blocks that the next band needs would leave memory before those that none does.
void Sweeps::note_inputs_used(const Job& job) {
  if (!is_on_disk_) return;
  for_each_input(job, [&](std::size_t, const BlockKey& key, const layout::Region&) {
    std::unique_lock lock(mutex_);
    const auto readers = readers_.find(key);
    if (readers == readers_.end() || --readers->second > 0) return;
    readers_.erase(readers);
    lock.unlock();
    launch_.workspace().page_of(key).note_passed();
  });
}

Sweeps::Result Sweeps::sweep_held(Job& job, MathError& latest) {
  const Tile& tile = job;
  const HalosByBlock halos = std::move(job.halos);
  std::vector<HeldBlocks> held;
  held.reserve(pass_.arrays.size());
  for (const Slot slot : pass_.arrays) held.emplace_back(launch_.array(slot));
  for_each_input(tile, [&](std::size_t k, const BlockKey& key, const layout::Region&) {
    if (launch_.is_over()) return;
    if (const auto halo = halos.find(key); halo != halos.end())
      return held[k].add(key.second, halo->second->values, halo->second->box);
    if (tarn::Result<Buffer> values = launch_.blocks().hold(key); values.ok())
      held[k].add(key.second, std::move(*values));
  });
  if (launch_.is_over()) return Result::kGivenUp;

  std::vector<std::tuple<BlockKey, std::shared_ptr<workspace::Draft>, detail::Lattice>> filled;
  for (const Slot slot : std::span(pass_.arrays).first(pass_.swept)) {
    const workspace::OpenArray& swept = launch_.array(slot);
    HeldBlocks& output = held.emplace_back(swept);
    for (const BlockNumber block : swept.layout.blocks_in(tile.region)) {
      const BlockKey key{slot, block};
      const auto draft = job.borrowed ? job.borrowed->draft(key) : launch_.writes().draft(key);
      if (!draft.ok()) return Result::kGivenUp;
      const auto memory = launch_.or_give_up((*draft)->open_unmarked());
      if (!memory.ok()) return Result::kGivenUp;
      filled.emplace_back(key, *draft,
                          layout::overlap_of(swept.layout, block, tile.region).in_block);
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
  for (const auto& [key, draft, box] : filled)
    if (draft->note_filled(box) && job.borrowed) job.borrowed->upload(key);
  return Result::kSwept;
}

}  // namespace tarn::worker
