// The nodes, as a command that backs up or restores sets them to work.
#pragma once

#include "backup/protocol.hpp"
#include "base/lifetime.hpp"
#include "cli/store_connection.hpp"

namespace tarn::cli {

class Crew {
 public:
  // kDenied unless the key is the operator's.
  static Result<std::unique_ptr<Crew>> open(const os::Path& cluster_file, const os::Path& folder);

  Crew(std::unique_ptr<StoreConnection> store, std::string folder, Duration wait)
      : store_(std::move(store)), folder_(std::move(folder)), wait_(wait) {}

  StoreConnection& store() { return *store_; }
  net::Transport& transport() { return store_->connection().transport(); }
  Scheduler& loop() { return transport().scheduler(); }
  const std::string& folder() const { return folder_; }
  // How long work that has begun is tried again.
  Duration patience() const { return std::max<Duration>(wait_, std::chrono::minutes(2)); }

  // Gives the replies in order, or else the first fault that another try would not cure. An order
  // that names a group goes to one of its replicas, if any answers. Progress is shown under
  // `label`, unless that is empty.
  template <class Order>
  Result<std::vector<typename Order::Reply>> run_all(const std::vector<Order>& orders,
                                                     const std::string& label = {}) {
    std::vector<std::optional<GroupId>> groups(orders.size());
    if constexpr (requires(Order order) { order.group; })
      std::ranges::transform(orders, groups.begin(), &Order::group);
    const auto encode = [&](std::size_t k) { return wire::encode_flat(backup::Order(orders[k])); };
    Result<std::vector<Buffer>> encoded = dispatch(groups, encode, label);
    if (!encoded.ok()) return encoded.status();
    std::vector<typename Order::Reply> replies;
    for (Buffer& bytes : *encoded) {
      auto reply = net::parse<typename Order::Reply>(std::move(bytes));
      if (!reply.ok()) return reply.status();
      replies.push_back(std::move(*reply));
    }
    return replies;
  }

  template <class Order>
  Result<typename Order::Reply> run(const Order& order) {
    auto replies = run_all(std::vector{order});
    if (!replies.ok()) return replies.status();
    return std::move(replies->front());
  }

  // Runs a Survey or a Begin. All later orders fail in any other folder than it found.
  template <class Order>
  Result<backup::order::Survey::Reply> enter(const Order& order) {
    auto found = run(order);
    if (found.ok()) identity_ = found->identity;
    return found;
  }

  // One try on one node, which goes on whenever the connection's loop runs.
  void send(NodeId node, std::uint64_t ticket, Buffer order, Done<Buffer> done,
            bool blames_files = false);
  // Runs `task` on the loop at this interval, from now on.
  void repeat(Duration interval, const Task& task);

 private:
  static constexpr Duration kPatienceWithNode = std::chrono::seconds(3);
  static constexpr Duration kSuspectFor = std::chrono::seconds(30);

  class Dispatch;
  using Encode = std::function<Buffer(std::size_t)>;

  void suspect_unfit_nodes(const Task& then);
  void watch_nodes();
  Result<std::vector<Buffer>> dispatch(const std::vector<std::optional<GroupId>>& groups,
                                       const Encode& encode, const std::string& label);

  std::unique_ptr<StoreConnection> store_;
  std::string folder_;
  Duration wait_;
  std::uint64_t identity_ = 0;
  std::map<NodeId, Time> suspect_until_;  // After one has failed any order, or seemed unfit.
  Lifetime lifetime_;
};

}  // namespace tarn::cli
