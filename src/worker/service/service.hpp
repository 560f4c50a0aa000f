// What a worker's handlers of requests share. Each of the other files here serves one kind.
#pragma once

#include <memory>
#include <set>
#include <vector>

#include "worker/execute/executor.hpp"
#include "worker/service/workspaces.hpp"

namespace tarn::worker {

class LotService;

// It lives on the loop's thread, for as long as the process.
class Service {
 public:
  explicit Service(Host& host);
  ~Service();

  Host& host() const { return host_; }
  const std::vector<std::unique_ptr<Executor>>& executors() const { return executors_; }
  OpenWorkspaces& workspaces() { return workspaces_; }
  const LotService& lots() const { return *lots_; }

  // For a save or a read. Its workspace is busy with it until the result is called.
  template <class Reply>
  Done<Reply> begin_transfer(LaunchRef after, Done<Reply> done) {
    return [this, entry = transfers_.insert(after.workspace),
            done = std::move(done)](Result<Reply> reply) {
      transfers_.erase(entry);
      done(std::move(reply));
    };
  }
  bool has_transfer(std::uint64_t workspace) const { return transfers_.contains(workspace); }

  // Each serves a message with `handler(message, done)`. This one does so at once,
  template <class Message, class Handler>
  void serve(Handler handler) {
    net::serve<Message>(host_.transport, [handler](const net::Caller&, Message message, auto done) {
      handler(std::move(message), std::move(done));
    });
  }
  // this one once the store's client has connected,
  template <class Message, class Handler>
  void serve_when_connected(Handler handler) {
    serve<Message>([this, handler](Message message, auto done) {
      when_connected([handler, message = std::move(message), done](const Status& status) mutable {
        status.ok() ? handler(std::move(message), std::move(done)) : done(status);
      });
    });
  }
  // and this one once the launch that it names has begun. That is the handler's first argument.
  template <class Message, class Handler>
  void serve_in_launch(Handler handler) {
    net::serve<Message>(host_.transport, [this, handler](const net::Caller& caller, Message message,
                                                         Done<typename Message::Reply> done) {
      const LaunchRef ref = message.launch;
      const auto sender = caller.role == net::Caller::Role::kWorker
                              ? std::optional(caller.address.node)
                              : std::nullopt;
      workspaces_.await_launch(
          ref, [handler, sender, message = std::move(message),
                done = std::move(done)](Result<std::shared_ptr<Launch>> launch) mutable {
            if (!launch.ok()) return done(launch.status());
            if (sender) (*launch)->peers().note_heard(*sender);
            handler(*launch, std::move(message), std::move(done));
          });
    });
  }

 private:
  void connect();
  void when_connected(std::function<void(const Status&)> then);

  Host& host_;
  std::vector<std::unique_ptr<Executor>> executors_;
  OpenWorkspaces workspaces_{host_};
  std::unique_ptr<LotService> lots_;
  std::multiset<std::uint64_t> transfers_;
  std::optional<Status> connection_;  // Set once the store's client has tried to connect.
  std::vector<std::function<void(const Status&)>> awaiting_connection_;
};

void start_launch(Service& service, StartLaunch message, Done<Outcome> done);
void serve_launches(Service& service);
void serve_reads(Service& service);
void serve_shipped_work(Service& service);
void serve_writes(Service& service);
void serve_questions(Service& service);

}  // namespace tarn::worker
