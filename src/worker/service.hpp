// A worker's requests, and the workspaces and launches that they refer to.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "worker/execute/executor.hpp"
#include "worker/launch/launch.hpp"
#include "worker/once.hpp"
#include "worker/read_boxes.hpp"

namespace tarn::worker {

// It lives on the loop's thread, for as long as the process.
class Service {
 public:
  explicit Service(Host& host);

 private:
  using Convoy = std::vector<std::shared_ptr<Launch>>;
  // One workspace.
  struct Open {
    std::shared_ptr<workspace::Workspace> workspace;
    // Those of the latest turn that have come, and of the turn before while others may come.
    Convoy launches;
    Convoy previous;
    Once<SaveStep::Reply> saves;

    // Whether homes have moved between the request's being addressed and the latest launch.
    bool is_stale(LaunchRef ref) const {
      return !launches.empty() && launches.front()->ref().epoch > ref.epoch;
    }
    bool has_passed(LaunchRef ref) const {
      return is_stale(ref) || (!launches.empty() && launches.front()->ref().number > ref.number);
    }
    std::shared_ptr<Launch> find(LaunchRef ref) const;
  };
  using WithLaunch = Done<std::shared_ptr<Launch>>;

  void connect();
  template <class Message>
  void when_connected(void (Service::*handle)(Message, Done<typename Message::Reply>),
                      Message message, Done<typename Message::Reply> done);
  void start(StartLaunch message, Done<Outcome> done);
  // False unless the workspace then has the homes with which the launch begins.
  bool brief(Open& open, StartLaunch& message);
  void begin(Open& open, StartLaunch message, const detail::Kernel* kernel, Done<Outcome> done);
  AskAbout::Reply tell_about(const AskAbout& request) const;
  bool stop_bodies();
  Result<const detail::Kernel*> prepare(const StartLaunch& message);
  // Another worker's request may arrive before the launch itself does.
  void find(LaunchRef ref, WithLaunch then);
  void release_early(LaunchRef ref);
  template <class Message, class Handler>
  void serve_in_launch(Handler handler);
  void run_calls(const std::shared_ptr<Launch>& launch, RunCalls calls, Done<RunCalls::Reply> done);
  void read(ReadBoxes request, Done<ReadBoxes::Reply> done);
  void save(const SaveStep& request, Done<SaveStep::Reply> done);
  std::shared_ptr<workspace::Workspace> make_workspace(Briefing briefing);
  void close(std::uint64_t workspace, Done<> done);
  void watch_for_spinning(std::weak_ptr<Launch> given_up);

  Host& host_;
  std::vector<std::unique_ptr<Executor>> executors_;
  std::size_t next_executor_ = 0;
  std::optional<Status> connection_;  // Set once the store's client has tried to connect.
  std::vector<Task> awaiting_connection_;
  std::map<std::uint64_t, Open> open_;
  RangeSet closed_;
  // Workspaces that have not been freed yet, each with the requests to close it.
  std::map<std::uint64_t, std::vector<Done<>>> unfreed_;
  std::map<LaunchRef, std::vector<WithLaunch>> early_;
};

}  // namespace tarn::worker
