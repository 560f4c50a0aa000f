// Keeps a node's store apart from the cluster until it is known to belong there.
#pragma once

#include "net/transport.hpp"

namespace tarn::server {

// A transport that passes nothing, in either direction, while it is shut. It starts shut.
class Door final : public net::Transport {
 public:
  explicit Door(net::Transport& transport) : transport_(transport) {}

  bool is_open() const { return open_; }
  void open() { open_ = true; }
  void shut() { open_ = false; }
  // While the door is shut, tells each recovering replica that this node has none. Its group can
  // then resume as it would beside an emptied disk.
  void pass_for_empty(bool passes) { passes_for_empty_ = passes; }

  // `knocked` is told of each node whose message finds the door shut.
  void on_knock(std::function<void(NodeId)> knocked) { knocked_ = std::move(knocked); }

  void serve(net::Method method, net::Handler handler) override;
  void call(net::Request request, net::CallOptions options, Done<Buffer> done) override;
  void call_each(std::vector<net::Request> requests, net::CallOptions options,
                 std::function<void(std::size_t, Result<Buffer>)> done) override;
  void send(net::Request request) override;

  Scheduler& scheduler() override { return transport_.scheduler(); }
  bool avoids(NodeId node) const override { return transport_.avoids(node); }

 private:
  void report_no_replicas(NodeId to, Buffer bundle);

  net::Transport& transport_;
  std::function<void(NodeId)> knocked_ = [](NodeId) {};
  bool open_ = false;
  bool passes_for_empty_ = false;
};

}  // namespace tarn::server
