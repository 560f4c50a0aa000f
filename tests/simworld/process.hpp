// One run of a simulated node or client, from its start to its crash.
#pragma once

#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "base/scheduler.hpp"
#include "net/transport.hpp"
#include "simworld/network.hpp"
#include "simworld/timeline.hpp"

namespace tarn::sim {

class World;

// Made by World, and valid for as long as the world is, even after a crash.
class Process final : public Scheduler, public net::Transport {
 public:
  Process(World& world, Site site, net::Caller identity);

  World& world() const { return world_; }
  Site site() const { return site_; }
  bool alive() const { return alive_; }
  bool paused() const { return owner_.paused; }

  // Makes an object that lives in this process. A crash destroys them, newest first.
  template <class T, class... Arguments>
  T& make(Arguments&&... arguments) {
    auto object = std::make_shared<T>(std::forward<Arguments>(arguments)...);
    objects_.push_back(object);
    return *object;
  }

  // Drops the process's tasks, calls and handlers, and then destroys its objects. Whatever it asks
  // for afterwards is ignored. Don't call this from one of its own tasks: use World::after.
  void crash();
  // Its tasks and incoming messages wait, and to its callers it is silent.
  void pause() { owner_.paused = true; }
  void resume();
  // Adds up to this much to the wait of all work that is offloaded from now on, as a slow disk
  // does.
  void slow_down(Duration by) { slowness_ = by; }
  // Moves now() forward, so that timers fire early.
  void jump_steady_clock(Duration forward);
  // Moves unix_seconds() either way.
  void jump_wall_clock(std::chrono::seconds by) { wall_offset_ += by; }

  Time now() const override;
  std::uint32_t unix_seconds() const override;
  std::uint64_t random() override;
  void post(Task task) override { after({}, std::move(task)); }
  void after(Duration delay, Task task) override;
  // `work` runs on the same thread after a random delay, and `then` after another.
  void offload(Task work, Task then) override;

  Scheduler& scheduler() override { return *this; }
  void call(net::Request request, net::CallOptions options, Done<Buffer> done) override;
  void call_each(std::vector<net::Request> requests, net::CallOptions options,
                 std::function<void(std::size_t, Result<Buffer>)> done) override;
  void send(net::Request request) override;
  void serve(net::Method method, net::Handler handler) override;
  bool avoids(NodeId node) const override;

 private:
  // Held by each copy of a request or reply in flight, and by the responder. Once the last is gone
  // no answer can come, and the caller's patience starts to run out.
  struct Exchange {
    std::uint64_t call = 0;  // 0 for a one-way message.
  };
  struct Call {
    NodeId to{};
    net::CallOptions options;
    Time last_heard;
    std::weak_ptr<Exchange> exchange;
    Done<Buffer> done;
  };

  void transmit(const net::Request& request, const std::shared_ptr<Exchange>& exchange);
  void handle(Process& caller, const net::Request& request, std::shared_ptr<Exchange> exchange);
  void reply(Process& caller, net::Lane lane, const std::shared_ptr<Exchange>& exchange,
             const Result<Buffer>& answer);
  bool hears_from(NodeId node) const;
  void watch(std::uint64_t call);
  void give_up(std::uint64_t call);
  void finish(std::uint64_t call, Result<Buffer> answer);

  World& world_;
  Site site_;
  net::Caller identity_;
  bool alive_ = true;
  Timeline::Owner owner_;
  Duration steady_offset_;
  Duration slowness_{};
  std::chrono::seconds wall_offset_{};
  std::vector<std::shared_ptr<void>> objects_;
  std::map<net::Method, net::Handler> handlers_;
  std::map<std::uint64_t, Call> calls_;
  std::uint64_t last_call_ = 0;
};

}  // namespace tarn::sim
