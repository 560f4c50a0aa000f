// The Scheduler of a real process: one thread that waits on sockets and timers.
#pragma once

#include <memory>

#include "base/scheduler.hpp"

namespace asio {
class io_context;
}  // namespace asio

namespace tarn::net {

class EventLoop final : public Scheduler {
 public:
  static constexpr unsigned kUsualOffloadThreads = 12;

  // Threads for offload() are started one at a time, when all the others are busy. So are those
  // that move bytes, of which a process may have more the more `cores` it has.
  explicit EventLoop(unsigned max_offload_threads = kUsualOffloadThreads, unsigned cores = 1);
  // Waits for offloaded work that has begun. Tasks that have not run are dropped.
  ~EventLoop() override;
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;

  // Starts so many threads for offload() now, and one mover. If the system later refuses more, the
  // loop makes do. Throws std::system_error if it can have none.
  void start_threads(unsigned count);

  // Makes the calling thread the loop, until stop(). It may be called again afterwards.
  void run();
  // In place of run(), for a loop that threads take turns at. The first waits for a task or event,
  // and the second gives false if there is none.
  void run_one();
  bool run_one_if_ready();
  // Any thread may call this. If run() has not begun, it will return at once.
  void stop();

  Time now() const override;
  std::uint32_t unix_seconds() const override;
  std::uint64_t random() override;
  void post(Task task) override;
  void after(Duration delay, Task task) override;
  void offload(Task work, Task then) override;

  // Like offload(), for work that copies or encrypts and never blocks. It waits behind no disk.
  bool has_movers() const;
  void offload_to_mover(Task work, Task then);

  // For waiting on signals and other descriptors.
  asio::io_context& context();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tarn::net
