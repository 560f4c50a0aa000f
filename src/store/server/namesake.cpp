#include "store/server/namesake.hpp"

#include "store/catalog/placement.hpp"

namespace tarn::server {
namespace {

constexpr Duration kNamesakePause = std::chrono::milliseconds(500);
constexpr const char* kSuperseded = "superseded";  // An empty file.
constexpr net::CallOptions kNamesakeOptions{.timeout = std::chrono::seconds(2)};

}  // namespace

Namesake::Namesake(NodeId self, net::Transport& transport, catalog::Service& catalog,
                   const Founding& founding, storage::Disk& disk,
                   std::function<void(const Status&)> end)
    : self_(self),
      transport_(transport),
      catalog_(catalog),
      founding_(founding),
      disk_(disk),
      end_(std::move(end)),
      is_founder_(catalog::find_member(catalog.map(), self) != nullptr) {
  net::serve<ReadAdmission>(transport, [this](const net::Caller& caller, ReadAdmission request,
                                              Done<ReadAdmission::Reply> done) {
    if (caller.role != net::Caller::Role::kNode)
      return done(fault(Code::kDenied, "only nodes may ask who is a member"));
    if (request.founding != founding_.id())
      return done(fault(Code::kBusy, "the node has not joined this founding of the cluster"));
    catalog_.read_map([node = caller.address.node,
                       done = std::move(done)](const Result<catalog::ClusterMap>& map) {
      map.ok() ? done(map->admission_of(node)) : done(map.status());
    });
  });
}

Status Namesake::start() {
  const auto names = disk_.list(kSuperseded);
  if (!names.ok()) return names.status();
  if (!names->empty()) return superseded();
  look_out();
  return {};
}

void Namesake::look_out() {
  const catalog::ClusterMap* last = catalog_.last_map();
  if (is_founder_ || !peers_.empty() || last == nullptr || !last->admission_of(self_)) return;
  admission_ = *last->admission_of(self_);
  for (const catalog::Member& member : last->members) {
    if (member.id != self_) peers_.push_back(member.id);
  }
  if (!peers_.empty()) transport_.scheduler().post([this] { ask(0); });
}

void Namesake::ask(std::size_t turn) {
  net::call(transport_, {peers_[turn % peers_.size()]}, ReadAdmission{founding_.id()},
            kNamesakeOptions, [this, turn](const Result<ReadAdmission::Reply>& admission) {
              Scheduler& scheduler = transport_.scheduler();
              if (!admission.ok() || !*admission)
                return scheduler.after(kNamesakePause, [this, turn] { ask(turn + 1); });
              if (*admission == admission_) return peers_.clear();
              scheduler.offload(
                  [&disk = disk_] { static_cast<void>(disk.open(kSuperseded, {.create = true})); },
                  [this] { end_(superseded()); });
            });
}

Status Namesake::superseded() const {
  return fault(Code::kInvalid,
               "the cluster was restored from a backup of before this folder's node was added, and "
               "has given the id {} to a new node. The data is unchanged. Delete the folder. Only "
               "if the restore has been undone, delete just {}/{}",
               number(self_), disk_.path(), kSuperseded);
}

}  // namespace tarn::server
