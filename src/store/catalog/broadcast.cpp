#include "store/catalog/broadcast.hpp"

#include "store/catalog/gather.hpp"
#include "store/catalog/placement.hpp"
#include "store/catalog/tiers.hpp"

namespace tarn::catalog {
namespace {

struct Broadcast : std::enable_shared_from_this<Broadcast> {
  using Then = std::function<void(const Status&)>;

  Broadcast(Replica& replica, blocks::Router& router,
            std::function<net::Request(GroupId)> request_to)
      : replica(replica), router(router), request_to(std::move(request_to)) {}

  // A split may begin meanwhile, and a group may then split before it hears.
  void tell_all(const Then& done) {
    const ClusterMap& map = replica.state().map();
    std::vector<GroupId> groups = all_groups(map);
    std::erase_if(groups, [&](GroupId group) {
      return group == kCatalogGroup || (is_splitting(map, group) && !is_retired(map, group));
    });
    children.clear();
    for (const GroupId parent : map.splits.under_way) children[parent] = children_of(map, parent);
    tell(groups, [self = shared_from_this(), known = map.groups.size(), done](const Status& heard) {
      if (!heard.ok()) return done({Code::kBusy, heard.message});
      self->replica.confirm([=](const Result<Nothing>& confirmed) {
        const bool is_all = known == self->replica.state().map().groups.size();
        !confirmed.ok() || is_all ? done(confirmed.status()) : self->tell_all(done);
      });
    });
  }

  void tell(const std::vector<GroupId>& groups, Then done) {
    std::vector<std::pair<GroupId, net::Request>> requests;
    requests.reserve(groups.size());
    for (const GroupId group : groups) requests.emplace_back(group, request_to(group));
    router.call_each(
        std::move(requests),
        [self = shared_from_this(), asked = std::make_shared<const std::vector<GroupId>>(groups),
         one_done = gather(groups.size(), std::move(done))](std::size_t position,
                                                            const Result<Buffer>& reply) {
          reply.ok() ? self->tell_children((*asked)[position], one_done) : one_done(reply.status());
        });
  }

  // Unborn children inherit the news. They must not be awaited, as their parent may be waiting for
  // a transaction that ends only after this broadcast.
  void tell_children(GroupId parent, const Then& done) {
    if (!children.contains(parent)) return done({});
    router.call(HasSplit{parent}, [self = shared_from_this(), range = children.at(parent),
                                   done](const Result<bool>& has_split) {
      if (!has_split.ok() || !*has_split) return done(has_split.status());
      std::vector<GroupId> born;
      for (std::uint32_t child = range.first; child < range.end(); ++child)
        born.push_back(GroupId{child});
      self->tell(born, done);
    });
  }

  Replica& replica;
  blocks::Router& router;
  std::function<net::Request(GroupId)> request_to;
  std::map<GroupId, GroupRange> children;  // Of the splits that were under way when it began.
};

}  // namespace

void broadcast(Replica& replica, blocks::Router& router,
               std::function<net::Request(GroupId)> request_to,
               std::function<void(const Status&)> done) {
  std::make_shared<Broadcast>(replica, router, std::move(request_to))->tell_all(done);
}

}  // namespace tarn::catalog
