// How the catalog's leader reaches every data group, also while they split.
#pragma once

#include <functional>

#include "store/blocks/router.hpp"
#include "store/catalog/replica.hpp"

namespace tarn::catalog {

// Succeeds once every data group has answered its request, or is yet to be born of one that has.
// `done` gets kBusy if any fails. `replica` and `router` outlive the work.
void broadcast(Replica& replica, blocks::Router& router,
               std::function<net::Request(GroupId)> request_to,
               std::function<void(const Status&)> done);

template <class Message>
void tell_groups(Replica& replica, blocks::Router& router, Message message,
                 std::function<void(const Status&)> done) {
  const auto request_to = [message](GroupId group) mutable {
    message.group = group;
    return net::request({}, message);
  };
  broadcast(replica, router, request_to, std::move(done));
}

}  // namespace tarn::catalog
