// A row for each request that a user may send about an array.
#pragma once

#include "cli/store_connection.hpp"
#include "store/client/cluster.hpp"
#include "store/client/sessions.hpp"

namespace tarn::node {

// A user who bypasses the library.
class Sender {
 public:
  explicit Sender(const os::Path& cluster_file)
      : store_(std::move(*cli::StoreConnection::open(cluster_file))) {}

  cli::StoreConnection& store() { return *store_; }
  const Status& last() const { return last_; }
  CallId new_call(GroupId group = {}) { return sessions_.open(group); }
  std::string new_name(std::string_view prefix);

  // Asks the group's leader, or else node 0.
  template <class Message>
  Result<typename Message::Reply> ask(const Message& message) {
    cli::Connection& connection = store_->connection();
    auto reply = connection.await<typename Message::Reply>([&](auto done) {
      if constexpr (requires { message.group; }) {
        store_->client().cluster().call(message, done);
      } else {
        net::call(connection.transport(), {}, message,
                  {std::chrono::seconds(30), std::chrono::seconds(60)}, done);
      }
    });
    last_ = reply.status();
    return reply;
  }
  bool edits(const catalog::Edit& edit);

 private:
  std::unique_ptr<cli::StoreConnection> store_;
  store::Sessions sessions_{store_->client().cluster()};
  Status last_;
};

struct Subject {
  std::string name;
  ArrayId id{};
};

enum class Takes : std::uint8_t {
  kReading,
  kKnowing,
  kListing,
  kCopying,
  kRightToWrite,
  kWriting,
  kOwning,
  kChanging,
  kPublishing,
  kReplacing,
  kRemoval,
  kFinalRemoval,
  kDeletion,
  kMoreThanAnyUserHas
};

struct RequestRow {
  net::Method method = 0;
  Takes takes{};
  std::function<bool(Sender&, const Subject&)> is_granted;
};

std::vector<RequestRow> request_rows();

}  // namespace tarn::node
