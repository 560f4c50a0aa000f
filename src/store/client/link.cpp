#include "store/client/link.hpp"

namespace tarn::store {

void Link::call(net::Request request, net::CallOptions options, Done<Buffer> done) {
  auto inspected = [this, done = std::move(done)](Result<Buffer> reply) {
    inspect(reply.code());
    done(std::move(reply));
  };
  transport_.call(std::move(request), options, lifetime_.guard(std::move(inspected)));
}

void Link::call_each(std::vector<net::Request> requests, net::CallOptions options,
                     std::function<void(std::size_t, Result<Buffer>)> done) {
  if (requests.empty()) return;
  auto inspected = [this, done = std::move(done)](std::size_t position, Result<Buffer> reply) {
    inspect(reply.code());
    done(position, std::move(reply));
  };
  transport_.call_each(std::move(requests), options, lifetime_.guard(std::move(inspected)));
}

void Link::inspect(Code code) const {
  if (code == Code::kNotLeader || code == Code::kUnreachable) on_misdirected_();
}

}  // namespace tarn::store
