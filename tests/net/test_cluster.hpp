// Real nodes, workers and clients on loopback, all run by the test's own thread.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <array>
#include <asio/io_context.hpp>
#include <filesystem>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "net/sockets.hpp"

namespace tarn::net {

using std::chrono::milliseconds;
using std::chrono::seconds;

inline constexpr Method kDirectEcho = 200;
inline constexpr Method kEcho = 600;
inline constexpr Method kWhoCalls = 601;
inline constexpr Method kHold = 602;  // Answered only when the test does so.
inline constexpr ProgramId kProgram{7};
inline constexpr CallOptions kPatient{.patience = seconds(60)};

inline Address node_address(std::size_t node) { return {static_cast<NodeId>(node)}; }
inline Address worker_address(std::size_t node) { return {static_cast<NodeId>(node), kProgram}; }

inline Request text_request(Address to, Method method, std::string_view text = "hello",
                            Lane lane = Lane::kControl) {
  return {to, method, lane, {Buffer::copy_of(text)}};
}

inline std::string text_of(const Result<Buffer>& result) {
  return result.ok() ? std::string(result->text()) : "fault: " + result.status().message;
}

MATCHER_P2(FailsWith, code, words, "") {  // NOLINT(readability-identifier-naming)
  *result_listener << text_of(arg).substr(0, 300);
  return arg.code() == code && arg.status().message.find(words) != std::string::npos;
}

inline std::ptrdiff_t open_files() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
}

// The answer to a call, once it has come.
using Answer = std::shared_ptr<std::optional<Result<Buffer>>>;

class TestCluster {
 public:
  // Each of `pausable` has a loop of its own. The others share the main one.
  explicit TestCluster(std::size_t size, ConnectionOptions options = {},
                       const std::set<std::size_t>& pausable = {}, unsigned cores = 1)
      : loop(1, cores), options_(std::move(options)) {
    rlimit files{};
    getrlimit(RLIMIT_NOFILE, &files);
    files.rlim_cur = files.rlim_max;
    setrlimit(RLIMIT_NOFILE, &files);
    config.id = 42;
    for (std::size_t index = 0; index < size; ++index) {
      config.nodes.push_back({static_cast<NodeId>(index), "127.0.0.1"});
    }
    nodes.resize(size);
    for (std::size_t index = 0; index < size; ++index) {
      start_node(index, pausable.contains(index) ? add_loop() : loop);
    }
    for (const auto& node : nodes) node->set_nodes(config.nodes);
  }

  void start_node(std::size_t index, EventLoop& on) {
    auto made = make_node_transport(on, config, static_cast<NodeId>(index), key, options_);
    TARN_CHECK(made.ok());
    nodes[index] = std::move(*made);
    config.nodes[index].port = nodes[index]->port();
    serve_test_methods(*nodes[index]);
  }

  std::unique_ptr<ClientTransport> client(const std::string& user = "") {
    return make_client_transport(loop, config, *config::make_client_key(key, user, 0), options_);
  }

  // The worker's ends of its socket pairs.
  WorkerSockets attach(std::size_t node, const std::string& user = "ada") {
    auto sockets = make_worker_sockets();
    TARN_CHECK(sockets.ok());
    nodes[node]->attach_worker(kProgram, user, std::move(sockets->first));
    return std::move(sockets->second);
  }

  std::unique_ptr<Transport> worker(std::size_t node, EventLoop* on = nullptr,
                                    const std::string& user = "ada") {
    auto made = make_worker_transport(on != nullptr ? *on : loop, worker_address(node),
                                      attach(node, user), [this] { ++orphaned_workers; });
    serve_test_methods(*made);
    return made;
  }

  EventLoop& add_loop() { return *other_loops_.emplace_back(std::make_unique<EventLoop>()); }

  // As SIGSTOP does: its sockets stay open, and nothing reads them.
  void pause(Transport& process) { paused_.insert(&process.scheduler()); }
  void resume(Transport& process) { paused_.erase(&process.scheduler()); }

  template <class Condition>
  void run_until(Condition is_met) {
    const Time give_up = loop.now() + seconds(100);
    while (!is_met()) {
      TARN_CHECK(loop.now() < give_up);
      for (const auto& other : other_loops_) {
        if (!paused_.contains(other.get())) step(*other, {});
      }
      step(loop, milliseconds(1));
    }
  }

  void run_for(Duration time) {
    run_until([this, end = loop.now() + time] { return loop.now() >= end; });
  }

  static Answer begin(Transport& from, Request request, CallOptions options = kPatient) {
    auto answer = std::make_shared<std::optional<Result<Buffer>>>();
    from.call(std::move(request), options, [answer](Result<Buffer> result) {
      EXPECT_FALSE(answer->has_value());
      answer->emplace(std::move(result));
    });
    EXPECT_FALSE(answer->has_value());
    return answer;
  }

  Result<Buffer> await(const Answer& answer) {
    run_until([&answer] { return answer->has_value(); });
    return answer->value_or(Buffer());
  }

  Result<Buffer> call(Transport& from, Request request, CallOptions options = kPatient) {
    return await(begin(from, std::move(request), options));
  }

  // Returns once the call has reached its handler.
  Answer hold(Transport& from, Address to, CallOptions options = kPatient) {
    const std::size_t before = held.size();
    Answer answer = begin(from, text_request(to, kHold), options);
    run_until([&] { return held.size() > before; });
    return answer;
  }

  Caller caller_seen(Transport& from, Address to) {
    return *parse<Caller>(call(from, text_request(to, kWhoCalls)));
  }

  EventLoop loop;

 private:
  static void step(EventLoop& on, Duration wait) {
    on.context().restart();
    if (wait != Duration::zero()) on.context().run_one_for(wait);
    for (int turn = 0; turn < 100 && on.context().poll_one() > 0; ++turn) {
    }
  }

  void serve_test_methods(Transport& transport) {
    for (const Method method : {kEcho, kDirectEcho}) {
      transport.serve(method, [this](const Caller&, Buffer bytes, const Responder& respond) {
        ++echoes;
        respond(Payload{std::move(bytes)});
      });
    }
    transport.serve(kWhoCalls, [](const Caller& caller, const Buffer&, const Responder& respond) {
      respond(wire::encode(caller));
    });
    transport.serve(kHold, [this](const Caller&, const Buffer&, Responder respond) {
      held.push_back(std::move(respond));
    });
  }

  ConnectionOptions options_;
  std::vector<std::unique_ptr<EventLoop>> other_loops_;
  std::set<Scheduler*> paused_;

 public:
  config::Cluster config;
  config::NodeKey key = config::make_node_key();
  std::vector<std::unique_ptr<NodeTransport>> nodes;
  std::vector<Responder> held;
  std::size_t echoes = 0;
  std::size_t orphaned_workers = 0;
};

}  // namespace tarn::net
