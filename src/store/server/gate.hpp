// Stands between users and the services of a node's store.
#pragma once

#include "net/transport.hpp"
#include "store/catalog/service.hpp"
#include "store/server/renewals.hpp"

namespace tarn::server {

// A transport whose handlers get a user's request, from a client or a worker, only if gate.cpp has
// a rule for its method and the request passes it. Nodes pass unexamined. So does the operator,
// except with an array that this catalog did not create.
class Gate final : public net::Transport {
 public:
  // What the functions reach need not exist until the first request comes.
  Gate(net::Transport& transport, std::function<catalog::Service&()> catalog, LockedBy locked_by)
      : transport_(transport), catalog_(std::move(catalog)), locked_by_(std::move(locked_by)) {}

  void serve(net::Method method, net::Handler handler) override;
  // As in blocks::ServiceOptions. A request that its change turns away is examined again.
  std::uint64_t rights_version() const;

  Scheduler& scheduler() override { return transport_.scheduler(); }
  void call(net::Request request, net::CallOptions options, Done<Buffer> done) override {
    transport_.call(std::move(request), options, std::move(done));
  }
  void call_each(std::vector<net::Request> requests, net::CallOptions options,
                 std::function<void(std::size_t, Result<Buffer>)> done) override {
    transport_.call_each(std::move(requests), options, std::move(done));
  }
  void send(net::Request request) override { transport_.send(std::move(request)); }
  bool avoids(NodeId node) const override { return transport_.avoids(node); }

 private:
  void run_until_rights_hold(const std::shared_ptr<net::Handler>& guarded,
                             const net::Caller& caller, const Buffer& bytes,
                             net::Responder respond);

  net::Transport& transport_;
  std::function<catalog::Service&()> catalog_;
  LockedBy locked_by_;
  NamedSnapshots named_;
};

}  // namespace tarn::server
