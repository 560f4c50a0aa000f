// What one node knows of who may connect, and who may use which array.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "store/catalog/map_cache.hpp"
#include "store/catalog/protocol.hpp"

namespace tarn::catalog {

// What a request would do with some arrays.
struct Needs {
  std::map<ArrayId, Right> arrays;
  std::map<ArrayId, blocks::Original> clones;  // Those of them that it would make clones.
  // A group answers for a dropped array from its records of calls, which a repeated write needs.
  // But a replica that lags may still hold its blocks.
  bool reads_any_replica = false;
  bool newest_map = false;  // Whether to ask the catalog for it first, whatever is cached.
};

// Only permissions come from its cache: the catalog is asked before anything is refused. A right
// that is taken away lasts until this node hears of a newer map, or comes to lead a group. It is
// used on the loop, and must outlive the loop's last task.
class Rights {
 public:
  Rights(net::Transport& transport, MapCache& cache, const replication::Host& host);

  // kDenied if the key was revoked or replaced. kBusy if this node has not heard of it, or has not
  // heard from the catalog since it started, in which case it asks.
  Status check_key(const std::string& user, std::uint32_t generation);

  // Calls `then`, on the spot if it can. The faults are kDenied, kNotFound, kLimit, kBusy, and
  // kNoMajority if the catalog doesn't answer. The operator may use any array that this catalog
  // has created, and gets kNoMajority for another.
  void check(const std::string& user, Needs needs, std::function<void(const Status&)> then);
  // kLimit if check() would not take so many arrays.
  static Status check_size(const Needs& needs);
  // Whether the catalog, when last asked, refused this. It asks nothing.
  bool was_refused(const std::string& user, ArrayId array, Right right) const;

  // The map has come from the catalog's leader, and not only from this node's own disk.
  void note_map_is_fresh() { has_fresh_map_ = true; }
  // As GetRightsVersion.
  std::uint64_t version() const { return has_fresh_map_ ? cache_.map().version : 0; }
  // This node has been elected by voters that may have confirmed the lowering of a right. It trusts
  // its cache again once most of them have no newer map, or the catalog has answered.
  void note_election(GroupId group);
  // The catalog's leader has said that no other founding's arrays have these IDs.
  void note_own(const RangeSet& ids);

 private:
  struct Known {
    Grant grant;
    std::uint64_t version = 0;  // Of the map, when it was read.
  };
  struct Question {
    std::string user;
    Needs needs;
    std::function<void(const Status&)> then;
  };

  bool is_current(const std::string& user, const Needs& needs) const;
  bool are_own(const Needs& needs) const;
  Status judge(const std::string& user, const Needs& needs) const;
  void end_poll(std::uint64_t election);
  void ask_catalog();
  void learn(const std::vector<ArrayId>& arrays, ReadGrants::Reply reply);

  net::Transport& transport_;
  MapCache& cache_;
  const replication::Host& host_;
  blocks::Router router_;
  RangeSet own_ids_;
  // The map's `unshared_at` when they were heard. A catalog that has gone back raises it.
  std::uint64_t own_as_of_ = 0;
  std::map<ArrayId, Known> known_;
  // One request to the catalog is under way at a time. These came too late for it.
  std::vector<Question> waiting_;
  std::uint64_t elections_ = 0;
  std::set<std::uint64_t> unchecked_elections_;  // By their count.
  std::set<std::uint64_t> polled_elections_;     // Those whose voters have yet to answer.
  // The cache may soon answer these, even if the catalog is down.
  std::vector<Question> awaiting_voters_;
  bool asking_ = false;
  bool has_fresh_map_ = false;
};

}  // namespace tarn::catalog
