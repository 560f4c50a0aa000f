// A worker's open workspaces, and the launch that each request refers to.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "worker/launch/launch.hpp"
#include "worker/once.hpp"

namespace tarn::worker {

// The answer to a request whose launch or workspace has ended.
Status no_longer_here();
// For a launch whose worker is_held_up().
Outcome held_up();

struct OpenWorkspace {
  std::shared_ptr<workspace::Workspace> workspace;  // Null until it has been briefed.
  // Those of the latest turn that have come, and of the turn before while others may come.
  std::vector<std::shared_ptr<Launch>> launches;
  std::vector<std::shared_ptr<Launch>> previous;
  Once<SaveStep::Reply> saves;

  bool has_passed(LaunchRef ref) const {
    return !launches.empty() && launches.front()->ref().number > ref.number;
  }
  std::shared_ptr<Launch> find(LaunchRef ref) const;
};

// It lives on the loop's thread.
class OpenWorkspaces {
 public:
  using WithLaunch = Done<std::shared_ptr<Launch>>;

  explicit OpenWorkspaces(Host& host) : host_(host) {}

  const std::map<std::uint64_t, OpenWorkspace>& all() const { return open_; }
  // Null if it has been closed.
  OpenWorkspace* open(std::uint64_t workspace);
  std::shared_ptr<workspace::Workspace> make_workspace(
      Briefing briefing, std::shared_ptr<workspace::LotSpace> lot = nullptr);
  // Takes the message's briefing. False unless the workspace has then had one.
  bool brief(OpenWorkspace& open, StartLaunch& message);
  // Null unless it has been briefed.
  OpenWorkspace* find(LaunchRef ref);

  // Another worker's request may arrive before the launch itself does, and then waits for that.
  void await_launch(LaunchRef ref, WithLaunch then);
  void release_early(LaunchRef ref);

  // `done` is called once its memory and disk are free.
  void close(std::uint64_t workspace, Done<> done);

  // Gives up a launch that the caller has done with. No body can be stopped, and one may never end,
  // as it may wait for an iteration that will not run now. Every later launch needs its thread. So
  // if it keeps that for long, the worker is *held up*, and has the caller replace all workers.
  void abandon(const std::shared_ptr<Launch>& launch);
  bool is_held_up() const { return is_held_up_; }

 private:
  void watch_abandoned();

  Host& host_;
  std::map<std::uint64_t, OpenWorkspace> open_;
  RangeSet closed_;
  // Workspaces that have not been freed yet, each with the requests to close it.
  std::map<std::uint64_t, std::vector<Done<>>> unfreed_;
  std::map<LaunchRef, std::vector<WithLaunch>> early_;
  // Until they are freed. Each has the time after which it holds the worker up.
  std::map<std::weak_ptr<Launch>, Time, std::owner_less<>> abandoned_;
  bool is_watching_ = false;
  bool is_held_up_ = false;
};

}  // namespace tarn::worker
