// Closes a connection whose large packets have begun to be lost, long before TCP would give up.
// The next one's handshake then finds that it must do without them.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "net/link.hpp"
#include "net/weakly.hpp"

namespace tarn::net {

class LargePacketWatch {
 public:
  using Links = absl::flat_hash_map<Link*, std::shared_ptr<Link>>;

  // `links` are all of the endpoint's.
  LargePacketWatch(Scheduler& loop, const Links& links) : loop_(loop), links_(links) {}

  void sent_on(Link& link);
  void forget(Link& link) { sending_.erase(&link); }

 private:
  void check_later();
  void check();
  bool is_heard_in_ordinary_packets(const Caller& peer) const;

  Scheduler& loop_;
  const Links& links_;
  absl::flat_hash_set<Link*> sending_;
  bool is_checking_ = false;
  Lifetime lifetime_;
};

}  // namespace tarn::net
