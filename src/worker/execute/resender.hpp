// One thread's part in sending what earlier tries have sealed on this worker. See resumption.hpp.
#pragma once

#include "worker/launch/launch.hpp"

namespace tarn::worker {

class ThreadScheduler;

class Resender {
 public:
  explicit Resender(ThreadScheduler& thread);

  bool is_busy() const { return is_busy_; }
  // Sends a little.
  void advance();

 private:
  Status resend(Tape::Kind kind, const Buffer& entry);
  Status resend_records(const exchange::Batch& batch);
  void tell_of_word(std::uint64_t word);
  void send_news();

  // What it needs to know of one of the loop's blocks.
  struct Origin {
    FinishedIterations* news = nullptr;
    std::vector<std::uint32_t>* singles = nullptr;  // In that.
    bool is_padded = false;
  };
  const Origin& origin_of(BlockNumber block);

  ThreadScheduler& thread_;
  Launch& launch_;
  bool is_busy_;
  int position_bits_ = 0;
  std::map<NodeId, FinishedIterations> news_;
  std::size_t untold_ = 0;
  absl::flat_hash_map<BlockNumber, Origin> origins_;
};

}  // namespace tarn::worker
