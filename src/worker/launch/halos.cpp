#include "worker/launch/halos.hpp"

#include "store/catalog/placement.hpp"
#include "worker/launch/block_transfer.hpp"
#include "worker/launch/launch.hpp"

namespace tarn::worker {
namespace {

constexpr Duration kLateHalo = std::chrono::milliseconds(400);

}  // namespace

void Halo::cover(const detail::Lattice& part) {
  if (elements() == 0) box = {part.first, part.count};
  for (int a = 0; a < kMaxRank; ++a) {
    const Index end = std::max(box.first[a] + box.extents[a], part.first[a] + part.count[a]);
    box.first[a] = std::min(box.first[a], part.first[a]);
    box.extents[a] = end - box.first[a];
  }
}

bool Halo::overlaps(const detail::Lattice& part) const {
  for (int a = 0; a < kMaxRank; ++a)
    if (std::max(box.first[a], part.first[a]) >=
        std::min(box.first[a] + box.extents[a], part.first[a] + part.count[a]))
      return false;
  return true;
}

bool stores(const Launch& launch, NodeId node, GroupId group) {
  const catalog::ClusterMap& map = launch.host().store.map();
  return catalog::has_group(map, group) &&
         std::ranges::count(catalog::replicas_of(map, group), node) > 0;
}

void Halos::fetch(const std::shared_ptr<Halo>& halo) {
  const GroupId group = launch_.array(halo->key.first).layout.group_of(halo->key.second);
  const bool prefers_store =
      uses_replicas_ && (stores(launch_, launch_.host().self.node, group) ||
                         launch_.host().loop.now() < late_until_[halo->home]);
  prefers_store ? fetch_from_store(halo) : fetch_from_home(halo);
}

void Halos::fetch_from_store(const std::shared_ptr<Halo>& halo) {
  halo->is_sought_in_store = true;
  const auto go_on = [this, halo](const FindStored::Reply& version, Duration) {
    if (!version) return fetch_from_home(halo);
    to_read_.emplace_back(halo, *version);
    start_reads();
  };
  if (const auto known = known_.find(halo->key); known != known_.end())
    return go_on(known->second, {});
  launch_.call<FindStored>(halo->home, {launch_.ref(), halo->key.first, halo->key.second}, go_on);
}

void Halos::fetch_from_home(const std::shared_ptr<Halo>& halo) {
  if (std::exchange(halo->is_asked_of_home, true)) return;
  const FetchBlock request{launch_.ref(), halo->key.first, halo->key.second,
                           std::pair(halo->box.first, halo->box.extents)};
  fetch_block(launch_, halo->home, FetchHalo{request},
              [this, weak = std::weak_ptr(halo)](Buffer values) {
                if (const auto wanted = weak.lock()) deliver(*wanted, std::move(values));
              });
  if (!uses_replicas_ || halo->is_sought_in_store) return;
  watched_.emplace_back(launch_.host().loop.now(), halo);
  if (watched_.size() == 1) look_for_late_homes();
}

// A late home is spared for as long again as the pass has lasted, so a brief queue costs little.
void Halos::look_for_late_homes() {
  const Duration late = launch_.message().policy.kind == placement::Policy::Kind::kRandom
                            ? Duration(std::chrono::milliseconds(1))
                            : kLateHalo;
  launch_.host().loop.after(late / 4, [this, late, launch = launch_.weak_from_this()] {
    const auto alive = launch.lock();
    if (!alive || alive->is_over()) return;
    const Time now = launch_.host().loop.now();
    const bool is_starved = !sweeps_.has_ready_tile();
    for (; !watched_.empty(); watched_.pop_front()) {
      const std::shared_ptr<Halo> halo = watched_.front().second.lock();
      if (!halo || halo->came) continue;
      if (!is_starved || now - watched_.front().first < late) return look_for_late_homes();
      late_until_[halo->home] = now + Duration(static_cast<std::int64_t>(launch_.age_ns()));
      fetch_from_store(halo);
    }
  });
}

void Halos::start_reads() {
  for (; reads_ <= launch_.threads() && !to_read_.empty() && !launch_.is_over();
       to_read_.pop_front()) {
    const auto& [halo, version] = to_read_.front();
    if (halo->came) continue;
    ++reads_;
    const auto part = std::make_shared<Result<Buffer>>(Buffer());
    launch_.host().loop.offload([this, launch = launch_.shared_from_this(), halo = halo,
                                 version = version, part] { *part = read(*halo, version); },
                                [this, launch = launch_.shared_from_this(), halo = halo, part] {
                                  --reads_;
                                  // An earlier step's commit may have freed the blob meanwhile.
                                  part->ok() ? deliver(*halo, **part) : fetch_from_home(halo);
                                  start_reads();
                                });
  }
}

// Off the loop's thread.
Result<Buffer> Halos::read(const Halo& halo, const workspace::StoredVersion& version) const {
  workspace::BlockCache& cache = launch_.host().cache;
  const workspace::OpenArray& array = launch_.array(halo.key.first);
  const auto upload = [&] {
    return std::make_shared<workspace::Upload>(cache.uploader(), *version.blob);
  };
  const Result<Buffer> block =
      version.blob ? cache.pager().stored(array.shape, upload()).hold()
                   : workspace::StoredBlocks(launch_.workspace(), cache).read(halo.key);
  if (!block.ok()) return block.status();
  return part_of(array, *block, {halo.box.first, halo.box.extents});
}

void Halos::deliver(Halo& halo, Buffer values) const {
  if (halo.came) return;
  halo.values = std::move(values);
  halo.came = true;
  if (sweeps_.has_ready_tile()) launch_.host().wake_threads();
}

void serve(const std::shared_ptr<Launch>& launch, const FindStored& request,
           const Done<FindStored::Reply>& done) {
  const workspace::BlockKey key{request.slot, request.block};
  const workspace::OpenArray* array = launch->workspace().array(request.slot);
  const bool is_here = array != nullptr && request.block < array->layout.block_count() &&
                       launch->blocks().is_home_of(key) && !launch->is_over();
  done(is_here ? launch->workspace().find_stored(key, launch->ref().number) : std::nullopt);
}

}  // namespace tarn::worker
