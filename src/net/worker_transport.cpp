// A worker sends everything to its own node, which says who the caller is.
#include <array>

#include "net/peers.hpp"
#include "net/sockets.hpp"
#include "net/stream.hpp"

namespace tarn::net {
namespace {

class WorkerEndpoint final : public EndpointAs<Transport> {
 public:
  WorkerEndpoint(EventLoop& loop, int control_socket, int bulk_socket, Task on_node_lost)
      : EndpointAs(loop, {.role = Caller::Role::kWorker}),
        lanes_{open_lane(Lane::kControl, control_socket), open_lane(Lane::kBulk, bulk_socket)},
        on_node_lost_(std::move(on_node_lost)) {}

 private:
  std::shared_ptr<Link> open_lane(Lane lane, int socket) {
    auto link = add_link(
        {.caller = {.role = Caller::Role::kNode}, .lane = lane, .name = "this worker's node"});
    link->open(adopt_local_socket(loop(), socket));
    return link;
  }

  void route(CallNumber call, Envelope envelope) override {
    Link& link = *lanes_.at(static_cast<std::size_t>(envelope.request.lane));
    if (link.usable()) return transmit(link, call, std::move(envelope));
    refuse(call, {Code::kUnreachable, "this worker has lost its node"});
  }

  Status link_closed(Link& link, const Status& cause) override {
    if (on_node_lost_) loop().post(lifetime().guard(std::exchange(on_node_lost_, nullptr)));
    return Endpoint::link_closed(link, cause);
  }

  std::string name_of(Address address) const override { return net::name_of(address); }

  std::array<std::shared_ptr<Link>, 2> lanes_;
  Task on_node_lost_;
};

}  // namespace

std::unique_ptr<Transport> make_worker_transport(EventLoop& loop, int control_socket,
                                                 int bulk_socket, Task on_node_lost) {
  return std::make_unique<WorkerEndpoint>(loop, control_socket, bulk_socket,
                                          std::move(on_node_lost));
}

}  // namespace tarn::net
