// An order that a node is carrying out, on a thread of its own.
#pragma once

#include <atomic>

#include "backup/folder.hpp"
#include "base/await.hpp"
#include "store/client/client.hpp"

namespace tarn::backup {

// What the job and the node's loop tell each other.
struct Signals {
  std::atomic<double> fraction = 0;
  std::atomic<std::uint64_t> steps = 0;
  std::atomic<bool> gives_way = false;
  std::atomic<bool> is_abandoned = false;
};

// What a job needs of its node.
struct Site {
  Scheduler& loop;
  store::Client& client;
  std::uint64_t founding = 0;
  bool is_adopted = false;
  std::size_t batch_bytes = 0;  // How much of the blocks it may gather before it passes them on.
  bool blames_files = false;    // As in Run.
};

// Gives the order's reply, encoded.
Result<Buffer> carry_out(const Site& site, const Run& run, Signals& signals);

class Job {
 public:
  Job(const Site& site, Folder folder, Signals& signals)
      : site_(site), folder_(std::move(folder)), signals_(signals) {}

  const Site& site() const { return site_; }
  const Folder& folder() const { return folder_; }

  // Runs `start(client, done)` on the loop, and waits for its result.
  template <class T = Nothing, class Start>
  Result<T> ask(Start start) {
    return await<T>(site_.loop, [&client = site_.client, start = std::move(start)](Done<T> done) {
      start(client, std::move(done));
    });
  }

  // Call it after each piece of work. While the job gives way, it rests for many times as long as
  // that took. It fails once nobody waits for the job.
  Status note_progress(std::size_t done, std::size_t total, bool is_urgent = false);

 private:
  Site site_;
  Folder folder_;
  Signals& signals_;
  Time rested_at_ = site_.loop.now();
};

// In saving.cpp and loading.cpp.
Result<order::SaveGroup::Reply> perform(Job& job, const order::SaveGroup& order);
Status perform(Job& job, const order::Load& order);

}  // namespace tarn::backup
