// A client's view of its transport.
#pragma once

#include <functional>

#include "base/lifetime.hpp"
#include "net/transport.hpp"

namespace tarn::store {

// Passes everything on, with two differences. Once it is destroyed no callback runs, so the parts
// of a client can refer to each other freely. And `on_misdirected` hears of every call that a stale
// map could have made fail.
class Link final : public net::Transport, public Scheduler {
 public:
  Link(net::Transport& transport, Task on_misdirected)
      : transport_(transport),
        scheduler_(transport.scheduler()),
        on_misdirected_(std::move(on_misdirected)) {}

  Scheduler& scheduler() override { return *this; }
  void call(net::Request request, net::CallOptions options, Done<Buffer> done) override;
  void call_each(std::vector<net::Request> requests, net::CallOptions options,
                 std::function<void(std::size_t, Result<Buffer>)> done) override;
  // A call whose failure is not reported to `on_misdirected`.
  void call_quietly(net::Request request, Done<Buffer> done) {
    transport_.call(std::move(request), {}, lifetime_.guard(std::move(done)));
  }
  void send(net::Request request) override { transport_.send(std::move(request)); }
  void serve(net::Method method, net::Handler handler) override {
    transport_.serve(method, lifetime_.guard(std::move(handler)));
  }
  bool avoids(NodeId node) const override { return transport_.avoids(node); }
  bool is_time_to_give_up(Duration spent, Duration deadline) const override {
    return transport_.is_time_to_give_up(spent, deadline);
  }

  Time now() const override { return scheduler_.now(); }
  std::uint32_t unix_seconds() const override { return scheduler_.unix_seconds(); }
  std::uint64_t random() override { return scheduler_.random(); }
  void post(Task task) override { scheduler_.post(lifetime_.guard(std::move(task))); }
  void after(Duration delay, Task task) override {
    scheduler_.after(delay, lifetime_.guard(std::move(task)));
  }
  void offload(Task work, Task then) override {
    scheduler_.offload(std::move(work), lifetime_.guard(std::move(then)));
  }

 private:
  void inspect(Code code) const;

  net::Transport& transport_;
  Scheduler& scheduler_;
  Task on_misdirected_;
  Lifetime lifetime_;
};

}  // namespace tarn::store
