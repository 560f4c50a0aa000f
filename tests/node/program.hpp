// A stand-in for a user's program, which runs the probe worker on node 0.
#pragma once

#include <memory>
#include <string>
#include <thread>

#include "cli/connection.hpp"
#include "node/executable_cache.hpp"
#include "node/probe.hpp"
#include "node/program_ids.hpp"
#include "support/local_cluster.hpp"

namespace tarn::node {

class Program {
 public:
  // With no `user`, it is the operator's.
  explicit Program(const testing::LocalCluster& cluster, const std::string& user = "") {
    connection_ = std::move(
        *cli::Connection::open(user.empty() ? cluster.config() : cluster.issue_key(user)));
    id_ = program_id_of(user, connection_->transport().scheduler().random());
  }

  static Buffer probe_worker() { return Buffer::adopt(testing::read_text(PROBE_WORKER)); }

  ProgramId id() const { return id_; }
  cli::Connection& connection() { return *connection_; }
  void disconnect() { connection_.reset(); }

  template <class Message>
  Result<typename Message::Reply> call(const Message& message, ProgramId worker = {}) {
    return connection_->await<typename Message::Reply>([&](auto done) {
      net::call(connection_->transport(), {NodeId{0}, worker}, message,
                {.patience = std::chrono::seconds(30)}, done);
    });
  }

  Status start(const Buffer& executable = probe_worker()) {
    return call(StartWorker{id_, "probe", digest_of(executable.bytes()), executable}).status();
  }
  Status start_cached() {
    return call(StartWorker{id_, "probe", digest_of(probe_worker().bytes())}).status();
  }
  Status keep(const std::string& activity = "") {
    return call(KeepWorker{id_, {activity}}).status();
  }

  // The worker's answer, or the fault's message.
  std::string probe(const std::string& action, const std::string& argument = "") {
    static_cast<void>(keep());
    const auto waiting = std::make_shared<Nothing>();
    keep_while(waiting);
    const auto answer = call(Probe{action, argument}, id_);
    return answer.ok() ? *answer : answer.status().message;
  }
  pid_t worker_pid() { return std::stoi(probe("pid")); }

  // A node stops the worker of a program that is silent for three seconds, so whatever may be slow
  // goes through this. `work` must not use this program.
  auto kept_during(const auto& work, const std::string& activity = "") {
    static_cast<void>(keep(activity));
    const std::jthread keeper([&](const std::stop_token& stop) {
      while (!stop.stop_requested() && keep(activity).ok())
        connection_->sleep(std::chrono::milliseconds(50));
    });
    return work();
  }

 private:
  // As a real program does, however long its worker takes.
  void keep_while(const std::weak_ptr<Nothing>& waiting) {
    connection_->transport().scheduler().after(std::chrono::milliseconds(500), [this, waiting] {
      if (waiting.expired()) return;
      net::call(connection_->transport(), {NodeId{0}}, KeepWorker{id_}, {}, [](const auto&) {});
      keep_while(waiting);
    });
  }

  std::unique_ptr<cli::Connection> connection_;
  ProgramId id_{};
};

}  // namespace tarn::node
