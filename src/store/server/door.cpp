#include "store/server/door.hpp"

namespace tarn::server {
namespace {

Status shut_out() {
  return fault(Code::kUnreachable,
               "the node has not joined the cluster: it waits for other nodes, or its folder is "
               "not the right one. See `tarn status`");
}

}  // namespace

void Door::serve(net::Method method, net::Handler handler) {
  transport_.serve(method, [this, handler = std::move(handler)](
                               const net::Caller& caller, Buffer bytes, net::Responder respond) {
    open_ ? handler(caller, std::move(bytes), std::move(respond)) : respond(shut_out());
  });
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
