// A process's unanswered calls, and the watch that it keeps on their destinations.
//
// One timer serves them all, and runs only while some call has a limit.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <functional>

#include "net/link.hpp"
#include "net/weakly.hpp"

namespace tarn::net {

// A destination, and whether it is reached with no relay. Each is watched separately.
struct Path {
  Address to;
  bool direct = false;

  bool operator==(const Path&) const = default;
  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const Path& path) {
    return Hash::combine(std::move(hash), path.to.node, path.to.program, path.direct);
  }
};

// For a call that is only being forwarded: its first caller keeps the watch.
inline constexpr CallOptions kUnwatched{.patience = Duration::max()};

class Calls {
 public:
  class Owner {
   public:
    virtual void ping(const Path& path, Payload payload, CallOptions options,
                      Done<Buffer> done) = 0;
    virtual std::string name_of(Address address) const = 0;

   protected:
    ~Owner() = default;
  };

  Calls(Scheduler& scheduler, Owner& owner) : scheduler_(scheduler), owner_(owner) {}

  // If the call fails with no answer from the other end, `on_lost` runs in place of `done`.
  CallNumber add(const Path& path, CallOptions options, Done<Buffer> done, Task on_lost = {});
  bool contains(CallNumber number) const { return calls_.contains(number); }

  // Notes that the call went out on `link`, which alone may answer it.
  // If the link closes first, `reroute` runs, if given, and the call goes on.
  using Reroute = std::function<void(const Status& cause)>;
  void sent_on(CallNumber number, Link& link, Method method, Reroute reroute);

  // These run the callback, and ignore a call that has already ended.
  void answer(CallNumber number, const Link* from, Result<Buffer> result);
  void lose(CallNumber number, Status cause);
  void lose_all(const Link& link, const Status& cause);
  // Fails the transfers to `to`, and the calls to it as a group's leader. Others lose their
  // extra time.
  void lose_transfers(Address to, const Status& cause);
  // Gives up those on `path` that have an `on_lost`.
  void lose_legs(const Path& path);

 private:
  struct Watch {
    Duration heard{};  // All by the clock `awake_`.
    Duration pinged{};
    Duration pinged_in_full{};
    std::size_t calls = 0;
  };
  struct Call {
    Done<Buffer> done;
    Task on_lost;
    Reroute reroute;
    Path path;
    Link* link = nullptr;
    Method method = 0;
    Watch* watch = nullptr;
    Duration patience{};
    Duration began{};  // By the clock `awake_`.
    Time deadline = Time::max();
  };

  Call remove(absl::flat_hash_map<CallNumber, Call>::iterator position);
  void start_ticking();
  void tick();
  void ping(const Path& path, Payload payload, Duration patience);
  Duration lateness_of(NodeId node) const;
  void give_up(CallNumber number, Time now);

  Scheduler& scheduler_;
  Owner& owner_;
  absl::flat_hash_map<CallNumber, Call> calls_;
  absl::node_hash_map<Path, Watch> watches_;
  // How long a node took over a ping that was too late to help. Calls wait that much longer for it.
  absl::flat_hash_map<NodeId, Duration> lateness_;
  CallNumber last_number_ = kOneWay;
  // Counts only time in which this process was listening, so its own pause is nobody's silence.
  Duration awake_{};
  Time last_tick_;
  bool ticking_ = false;
  Lifetime lifetime_;
};

}  // namespace tarn::net
