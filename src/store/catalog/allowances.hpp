// Bounds what a user with a quota keeps on this node outside any array: the uploads and staged
// patches of open calls, and their workers' files. The catalog counts only arrays' descriptions.
#pragma once

#include "store/catalog/map_cache.hpp"
#include "store/catalog/protocol.hpp"
#include "store/catalog/service.hpp"

namespace tarn::catalog {

// From a node. Gives what the arrays that the user may write count for.
struct ReadWritable {
  static constexpr net::Method kMethod = 456;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = std::uint64_t;
  static constexpr GroupId group = kCatalogGroup;
  std::string user;
  TARN_FIELDS(user)
};

// To any node. Gives the caller's bytes there, or for the operator everybody's.
struct GetUnsaved {
  static constexpr net::Method kMethod = 457;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = BytesByUser;
  TARN_FIELDS()
};

// Nobody waits for another's bytes to go, so programs can't hold each other up. It is used on the
// loop, and must outlive the loop's last task.
class Allowances {
 public:
  using Then = std::function<void(const Status&)>;

  Allowances(net::Transport& transport, NodeId self, const MapCache& cache,
             const ServiceOptions& options);

  // Calls `then`, on the spot if it can. kLimit if the user would pass their allowance with this
  // many more bytes. That takes a new measurement and the catalog's word, or else it is
  // kNoMajority.
  void admit(const std::string& user, std::uint64_t bytes, Then then);
  // It takes time for each unsaved blob.
  BytesByUser measure() const;

 private:
  struct Account {
    std::uint64_t uploads = 0;   // At the last measurement, and all that was admitted since.
    std::uint64_t writable = 0;  // As the catalog last said.
    Time measured = Time::min();
    std::vector<std::pair<std::uint64_t, Then>> waiting;
  };

  Status take(const std::string& user, Account& account, std::uint64_t bytes) const;
  void recount(const std::string& user, Account& account);

  Scheduler& scheduler_;
  NodeId self_;
  const MapCache& cache_;
  const ServiceOptions& options_;
  blocks::Router router_;
  std::map<std::string, Account> accounts_;
};

}  // namespace tarn::catalog
