// One thread's requests to other workers, and the suspended fibers that their replies wake.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "placement/model.hpp"
#include "worker/execute/fiber.hpp"
#include "worker/launch/launch.hpp"

namespace tarn::worker {

class ThreadScheduler;

// What each of some suspended fibers is resumed with: a place in `values`.
struct Answers {
  Buffer values;
  std::size_t stride = 0;
  std::vector<std::uint32_t> offsets;  // If not empty, instead of the stride.
  Buffer request;                      // If they may need it again.
};

class Replies {
 public:
  struct Awaiting {
    Parked fibers;
    double load_ns = 0;  // As the model has counted it.
    std::size_t bytes = 0;
    std::size_t reply_bytes = 0;  // As expected.
    placement::Model::RoundTrip exchange;
  };

  explicit Replies(ThreadScheduler& thread);

  // Calls another worker, and wakes the fibers with what `answers` makes of the reply, on this
  // thread.
  template <class Message>
  void request(NodeId node, const Message& message, Awaiting awaiting,
               std::function<Answers(typename Message::Reply&)> answers) {
    launch_.call<Message>(
        node, message,
        [this, post = poster(), ticket = await(node, std::move(awaiting)), answers](
            auto reply, Duration taken) {
          post([this, reply = std::move(reply), ticket, taken, answers]() mutable {
            answered(ticket, reply.load, taken, answers(reply));
          });
        });
  }
  void wake(Parked fibers, Answers answers) {
    ready_.push_back({std::move(fibers), std::move(answers)});
  }
  // Resumes some that have been woken, and returns whether there were any.
  bool resume_ready();

  // For a fiber that has just been resumed.
  const Buffer& request_answered() const { return ready_.front().answers.request; }

  std::uint64_t answers() const { return answers_; }
  std::size_t bytes_awaited() const { return bytes_awaited_; }
  void expect_bytes(std::ptrdiff_t more) { bytes_awaited_ += more; }

 private:
  struct Ready {
    Parked fibers;
    Answers answers;
    std::size_t next = 0;
  };

  std::function<void(Task)> poster() const;
  std::uint64_t await(NodeId node, Awaiting awaiting);
  void answered(std::uint64_t ticket, Load load, Duration taken, Answers answers);

  ThreadScheduler& thread_;
  Launch& launch_;
  std::deque<Ready> ready_;
  absl::flat_hash_map<std::uint64_t, Awaiting> awaiting_;
  std::uint64_t tickets_ = 0;
  std::uint64_t answers_ = 0;
  std::size_t bytes_awaited_ = 0;
};

}  // namespace tarn::worker
