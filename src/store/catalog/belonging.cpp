#include "store/catalog/belonging.hpp"

#include "store/catalog/state.hpp"
#include "store/catalog/tiers.hpp"

namespace tarn::catalog {
namespace {

constexpr Duration kPauseAfterSilence = std::chrono::milliseconds(100);
constexpr Duration kPauseAfterAnswer = std::chrono::seconds(1);

// 0 for a founder, and for a node that an earlier release added.
std::uint64_t arrival_of(const ClusterMap& map, NodeId node) {
  const auto found = map.arrivals.tokens.find(node);
  return found != map.arrivals.tokens.end() ? found->second : 0;
}

}  // namespace

Belonging::Belonging(NodeId self, Scheduler& scheduler, replication::Host& host, MapCache& cache,
                     blocks::Router& router, std::function<void(std::uint64_t)> on_rollback)
    : self_(self),
      scheduler_(scheduler),
      host_(host),
      cache_(cache),
      router_(router),
      on_rollback_(std::move(on_rollback)) {}

void Belonging::read_last_map(const ClusterMap& applied) {
  Result<Entry> entry = decode_entry(Buffer::adopt(host_.label(replication::Label::kMap)));
  if (auto* found = entry.ok() ? std::get_if<entry::Found>(&*entry) : nullptr)
    remembered_ = std::move(found->first);
  // Earlier releases logged none, but a replica of the catalog has one all the same.
  if (!remembered_ && applied.version > 0) remembered_ = applied;
}

void Belonging::remember_map() {
  const ClusterMap& map = cache_.map();
  // Its ID may have been added again.
  if (remembered_ && arrival_of(*remembered_, self_) != arrival_of(map, self_))
    is_forgotten_ |= is_forgotten_by(map, *remembered_);
  if (is_forgotten_) return check();
  if (remembered_ && remembered_->version >= map.version) return;
  // The catalog has forgotten a split. If the parents have too, they will bear other children under
  // these IDs.
  for (std::size_t group = map.groups.size(); remembered_ && group < remembered_->groups.size();
       ++group)
    host_.recover_again(static_cast<GroupId>(group));
  remembered_ = map;
  host_.set_label(replication::Label::kMap, std::string(encode_entry(entry::Found{map}).text()));
}

bool Belonging::is_member(NodeId node) const {
  return find_member(cache_.map(), node) != nullptr ||
         (remembered_ && find_member(*remembered_, node) != nullptr);
}

bool Belonging::may_meet(GroupId group, NodeId stranger) const {
  if (group == kCatalogGroup) return true;
  const bool is_cache_old = remembered_ && remembered_->version > cache_.map().version;
  const ClusterMap& map = is_cache_old ? *remembered_ : cache_.map();
  // A lost split gave its children the same IDs as the next one does.
  return has_group(map, group) && is_member(stranger) &&
         (!is_splitting(map, group) || is_retired(map, group) ||
          std::ranges::count(replicas_of(map, group), stranger) > 0);
}

bool Belonging::is_forgotten_by(const ClusterMap& current, const ClusterMap& known) const {
  if (find_member(known, self_) == nullptr) return false;
  return arrival_of(current, self_) != arrival_of(known, self_) ||
         (find_member(current, self_) == nullptr && current.version < known.version);
}

void Belonging::check() {
  if (!remembered_ || std::exchange(is_checking_, true)) return;
  awaits_answer_ = true;
  router_.call(ReadMap{}, [this, known = *remembered_](const Result<ClusterMap>& current) {
    scheduler_.after(current.ok() ? kPauseAfterAnswer : kPauseAfterSilence,
                     [this, has_answered = current.ok()] {
                       is_checking_ = false;
                       if (!has_answered) check();
                     });
    if (!current.ok()) return;
    awaits_answer_ = false;
    is_forgotten_ = is_forgotten_by(*current, known);
    // A loss that was accepted begins an epoch of versions, and has cast its own doubt.
    if (is_forgotten_ &&
        replication::epoch_of(current->version) <= replication::epoch_of(known.version))
      on_rollback_(known.version);
  });
}

Status Belonging::standing() const {
  if (!is_forgotten_) return {};
  return fault(Code::kUnreachable,
               "the cluster has gone back to before node {} was added, so its folder can't be "
               "used. It is unchanged. See \"After a rollback\" in docs/operate/failures.md",
               number(self_));
}

}  // namespace tarn::catalog
