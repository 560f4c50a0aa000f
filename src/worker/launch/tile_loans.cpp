#include "worker/launch/tile_loans.hpp"

#include "worker/launch/halos.hpp"
#include "worker/launch/launch.hpp"

namespace tarn::worker {

using stencil_form::Tile;
using workspace::BlockKey;

namespace {

// A pass may end so much later for its last look.
constexpr Duration kLeastBetweenLooks = std::chrono::milliseconds(2);
constexpr Duration kMostBetweenLooks = std::chrono::milliseconds(100);
// Enough to be read, swept and uploaded at once. None is lent again if the borrower turns slow.
constexpr std::size_t kMostOpenLoans = 4;
constexpr std::size_t kMostBytesUploading = std::size_t{32} << 20;
// A home lends if it has so many times what the borrower has left. Blocks that are not in the store
// must be sent, and so it saves only about half of their cost.
constexpr double kLagToLendStored = 1.25;
constexpr double kLagToLendUnstored = 4;

Index size_of(std::span<const Tile> tiles) {
  Index elements = 0;
  for (const Tile& tile : tiles) elements += detail::Lattice{.count = tile.region.extents}.size();
  return elements;
}

bool is_random(const Launch& launch) {
  return launch.message().policy.kind == placement::Policy::Kind::kRandom;
}

TileLoans* loans_of(const Launch& launch) {
  return launch.sweeps() != nullptr && !launch.is_over() ? launch.sweeps()->loans() : nullptr;
}

}  // namespace

Result<std::shared_ptr<workspace::Draft>> BorrowedRun::draft(const BlockKey& key) {
  const workspace::OpenArray& array = launch_.array(key.first);
  if (Status status = launch_.pager().make_room(array.shape.bytes()); !status.ok())
    return launch_.or_give_up<std::shared_ptr<workspace::Draft>>(status);
  const std::lock_guard lock(mutex_);
  std::shared_ptr<workspace::Draft>& draft = drafts_[key];
  if (!draft)
    draft = std::make_shared<workspace::Draft>(array, key.second, launch_.pager(), nullptr);
  return draft;
}

void BorrowedRun::upload(const BlockKey& key) {
  launch_.host().loop.post([this, launch = launch_.shared_from_this(), key] {
    finished_.push_back(key);
    start_uploads();
  });
}

void BorrowedRun::start_uploads() {
  Host& host = launch_.host();
  const std::size_t window = std::min(launch_.share() / 8, kMostBytesUploading);
  for (; !finished_.empty() && bytes_uploading_ <= window && encoding_ < launch_.threads();
       finished_.pop_front()) {
    const BlockKey key = finished_.front();
    std::unique_lock lock(mutex_);
    const workspace::Page page = drafts_.extract(key).mapped()->values();
    lock.unlock();
    if (result_ || launch_.is_over()) continue;
    const codec::BlockShape& shape = launch_.array(key.first).shape;
    const auto encoder = host.encoders.take(shape);
    const auto encoded = std::make_shared<Result<storage::Blob>>(storage::Blob{});
    bytes_uploading_ += shape.bytes() + store::kBytesOfUploadState;
    ++encoding_;
    const auto encode = [launch = launch_.shared_from_this(), page, shape, encoder, encoded] {
      const Result<Buffer> bytes = page.encoded(shape, *encoder);
      if (bytes.ok()) *encoded = storage::Blob{storage::checksum_of(bytes->bytes()), *bytes};
      if (!bytes.ok()) *encoded = bytes.status();
    };
    host.loop.offload(encode, [=, this, &host, launch = launch_.shared_from_this()] {
      --encoding_;
      host.encoders.give_back(shape, encoder);
      if (!encoded->ok()) return note_uploaded(key, encoded->status());
      const workspace::StoredBlob name{
          launch->workspace().name_upload(key, transaction_, host.self.node), (*encoded)->checksum};
      host.store.upload(name.key.group, name.key.id, std::move(**encoded), storage::Sequel::kNone,
                        [this, launch, key, name](const Result<Nothing>& stored) {
                          stored.ok() ? note_uploaded(key, name)
                                      : note_uploaded(key, stored.status());
                        });
      start_uploads();
    });
  }
}

void BorrowedRun::note_uploaded(const BlockKey& key, const Result<workspace::StoredBlob>& blob) {
  bytes_uploading_ -= launch_.array(key.first).shape.bytes() + store::kBytesOfUploadState;
  blob.ok() ? void(blobs_.emplace(key, *blob)) : end({});
  if (blobs_.size() == blocks_) end(blobs_);
  start_uploads();
}

void BorrowedRun::collect(Done<CollectTiles::Reply> done) {
  result_ ? done(*result_) : askers_.push_back(std::move(done));
}

void BorrowedRun::end(CollectTiles::Reply blobs) {
  if (result_) return;
  result_ = std::move(blobs);
  for (const auto& done : std::exchange(askers_, {})) done(*result_);
}

TileLoans::TileLoans(Launch& launch, Sweeps& sweeps, std::vector<Tile> tiles,
                     const CallId& transaction)
    : launch_(launch), sweeps_(sweeps), tiles_(std::move(tiles)), transaction_(transaction) {
  const layout::Layout& layout = launch.array(sweeps.pass().arrays.front()).layout;
  Tiles rest = tiles_;
  for (const std::size_t length : runs_of_whole_blocks(tiles_, layout)) {
    runs_.push_back(rest.first(length));
    rest = rest.subspan(length);
  }
  const NodeId self = launch.host().self.node;
  std::set<NodeId> homes;
  for (const GroupId group : layout.groups())
    if (stores(launch, self, group)) launch.starts().add_nodes_of(group, homes);
  homes.erase(self);
  std::ranges::set_intersection(homes, launch.message().nodes, std::back_inserter(homes_));
  if (homes_.empty()) return;
  sweeps.open_one();
  launch.on_loop([this](LaunchLoop&) { look(); });
}

std::vector<BlockKey> TileLoans::blocks_of(Tiles tiles) const {
  std::set<BlockKey> keys;
  for (const Slot slot : std::span(sweeps_.pass().arrays).first(sweeps_.pass().swept))
    for (const Tile& tile : tiles)
      for (const BlockNumber block : launch_.array(slot).layout.blocks_in(tile.region))
        keys.emplace(slot, block);
  return {keys.begin(), keys.end()};
}

bool TileLoans::should_lend(Tiles run, const BorrowTiles& request) const {
  const Slot slot = sweeps_.pass().arrays.front();
  const layout::Layout& layout = launch_.array(slot).layout;
  const BlockNumber block = layout.place_of(run.front().region.first).block;
  if (!stores(launch_, request.borrower, layout.group_of(block))) return false;
  const bool is_stored =
      launch_.workspace().find_stored({slot, block}, launch_.ref().number).has_value();
  // The run itself counts for as long as it would take the borrower, beside the home.
  const auto size = static_cast<double>(size_of(run));
  const double slowness = (static_cast<double>(sweeps_.started()) + size) /
                          (static_cast<double>(request.started) + size);
  return is_random(launch_) || static_cast<double>(sweeps_.left()) >
                                   (is_stored ? kLagToLendStored : kLagToLendUnstored) *
                                       (static_cast<double>(request.left) + size * slowness);
}

BorrowTiles::Reply TileLoans::lend(const BorrowTiles& request) {
  auto& [number, lent] = answers_[request.borrower];
  if (request.number > number) {
    number = request.number;
    lent = open_loan(request);
  }
  BorrowTiles::Reply reply{{lent.begin(), lent.end()}};
  for (const BlockKey& key : sweeps_.inputs_of(lent))
    if (launch_.blocks().is_home_of(key))
      reply.inputs.emplace_back(key, launch_.workspace().find_stored(key, launch_.ref().number));
  return reply;
}

TileLoans::Tiles TileLoans::open_loan(const BorrowTiles& request) {
  for (std::size_t k = runs_.size(); k-- > 0 && !launch_.has_failed();) {
    const Tiles run = runs_[k];
    if (!should_lend(run, request) || !sweeps_.withdraw(run.data() - tiles_.data(), run.size()))
      continue;
    runs_.erase(runs_.begin() + static_cast<std::ptrdiff_t>(k));
    launch_.call<CollectTiles>(request.borrower, {launch_.ref(), request.number},
                               [this, run](const auto& blobs, Duration) { adopt(run, blobs); });
    sweeps_.fetch_halos();
    return run;
  }
  return {};
}

void TileLoans::adopt(Tiles run, const CollectTiles::Reply& blobs) {
  if (launch_.is_over()) return;
  if (blobs.empty()) {
    sweeps_.add(run, nullptr);
    sweeps_.fetch_halos();
    return sweeps_.close_one();
  }
  const auto is_for = [this](const BlockKey& key, const auto& given) {
    const auto& [group, id] = given.second.key;
    return key == given.first && id.call == transaction_ &&
           group == launch_.array(key.first).layout.group_of(key.second);
  };
  if (!std::ranges::equal(blocks_of(run), blobs, is_for))
    return launch_.give_up(failed_check("a worker gave back other blocks than it had borrowed"));
  launch_.host().loop.offload(
      [launch = launch_.shared_from_this(), blobs] {
        for (const auto& [key, blob] : blobs) {
          if (launch->is_over()) return;
          const auto draft = launch->writes().draft(key);
          if (!draft.ok()) return;
          (*draft)->adopt(launch->pager().stored(
              launch->array(key.first).shape,
              std::make_shared<workspace::Upload>(launch->host().cache.uploader(), blob)));
        }
      },
      [this, launch = launch_.shared_from_this(), size = static_cast<std::uint64_t>(size_of(run))] {
        launch->report({.iterations = size, .traffic = {.iterations_lent = size}});
        sweeps_.close_one();
      });
}

const std::shared_ptr<BorrowedRun>& TileLoans::borrowed(std::uint32_t number) {
  std::shared_ptr<BorrowedRun>& run = borrowed_[number];
  if (!run) run = std::make_shared<BorrowedRun>(launch_, transaction_);
  return run;
}

void TileLoans::look() {
  std::size_t open = 0;
  for (const auto& [number, run] : borrowed_) {
    // The tile that failed may be one of these, and would then never be finished.
    if (launch_.has_failed() || launch_.is_over()) run->end({});
    open += run->is_open() ? 1 : 0;
  }
  if (launch_.is_over() || (homes_.empty() && open == 0)) return;
  if (!homes_.empty() && open < kMostOpenLoans) return ask(0);
  look_again_soon();
}

void TileLoans::look_again_soon() {
  const Duration pause = std::clamp(launch_.age() / 32, kLeastBetweenLooks, kMostBetweenLooks);
  launch_.host().pace.after(pause, launch_.age() / 4, [this, launch = launch_.weak_from_this()] {
    if (const auto alive = launch.lock()) look();
  });
}

void TileLoans::ask(std::size_t home) {
  // It has little left only because others have done its work.
  if (sweeps_.started() + sweeps_.left() < size_of(tiles_) / 4 * 3) homes_.clear(), home = 0;
  if (homes_.empty()) sweeps_.close_one();
  if (home == homes_.size()) return look_again_soon();
  const BorrowTiles request{launch_.ref(), launch_.host().self.node, ++requests_, sweeps_.started(),
                            sweeps_.left()};
  launch_.call<BorrowTiles>(homes_[home], request, [=, this](const auto& reply, Duration) {
    const auto& [tiles, inputs] = reply;
    const auto asked = homes_.begin() + static_cast<std::ptrdiff_t>(home);
    if (launch_.is_over()) return look();
    if (tiles.empty()) {
      // A home that has nothing for a worker with no work will not have any later.
      if (request.left == 0) homes_.erase(asked);
      return ask(request.left == 0 ? home : home + 1);
    }
    const std::shared_ptr<BorrowedRun>& run = borrowed(request.number);
    run->expect(blocks_of(tiles).size());
    for (const auto& [key, version] : inputs) sweeps_.halos().learn(key, version);
    sweeps_.add(tiles, run);
    sweeps_.fetch_halos();
    std::rotate(homes_.begin(), asked + 1, homes_.end());
    look();
  });
}

void serve(const std::shared_ptr<Launch>& launch, const BorrowTiles& request,
           const Done<BorrowTiles::Reply>& done) {
  TileLoans* const loans = loans_of(*launch);
  done(loans != nullptr ? loans->lend(request) : BorrowTiles::Reply{});
}

void serve(const std::shared_ptr<Launch>& launch, const CollectTiles& request,
           Done<CollectTiles::Reply> done) {
  TileLoans* const loans = loans_of(*launch);
  loans != nullptr ? loans->borrowed(request.number)->collect(std::move(done))
                   : done(CollectTiles::Reply{});
}

}  // namespace tarn::worker
