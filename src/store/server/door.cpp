#include "store/server/door.hpp"

#include "store/replication/messages.hpp"

namespace tarn::server {
namespace {

Status shut_out() {
  return fault(Code::kUnreachable,
               "the node has not joined the cluster: it waits for other nodes, or its folder is "
               "not the right one. See `tarn status`");
}

}  // namespace

void Door::serve(net::Method method, net::Handler handler) {
  transport_.serve(method, [this, method, handler = std::move(handler)](
                               const net::Caller& caller, Buffer bytes, net::Responder respond) {
    if (open_) return handler(caller, std::move(bytes), std::move(respond));
    if (caller.role == net::Caller::Role::kNode) knocked_(caller.address.node);
    if (passes_for_empty_ && method == replication::Bundle::kMethod &&
        caller.role == net::Caller::Role::kNode)
      report_no_replicas(caller.address.node, std::move(bytes));
    respond(shut_out());
  });
}

void Door::report_no_replicas(NodeId to, Buffer bundle) {
  const auto heard = wire::decode<replication::Bundle>(std::move(bundle));
  if (!heard) return;
  replication::Bundle reports{heard->founding};
  for (const auto& [group, message] : heard->messages) {
    if (const auto* query = std::get_if<replication::Query>(&message.body))
      reports.messages.push_back({group, {0, replication::Report{.asker = query->asker}}});
  }
  if (reports.messages.empty()) return;
  transport_.send({{to}, replication::Bundle::kMethod, net::Lane::kControl, wire::encode(reports)});
}

void Door::call(net::Request request, net::CallOptions options, Done<Buffer> done) {
  if (open_) return transport_.call(std::move(request), options, std::move(done));
  scheduler().post([done = std::move(done)] { done(shut_out()); });
}

void Door::call_each(std::vector<net::Request> requests, net::CallOptions options,
                     std::function<void(std::size_t, Result<Buffer>)> done) {
  if (open_) return transport_.call_each(std::move(requests), options, std::move(done));
  scheduler().post([count = requests.size(), done = std::move(done)] {
    for (std::size_t position = 0; position < count; ++position) done(position, shut_out());
  });
}

void Door::send(net::Request request) {
  if (open_) transport_.send(std::move(request));
}

}  // namespace tarn::server
