#include "caller/library/jobs.hpp"

#include <mutex>

#include "caller/library/runtime.hpp"
#include "store/blocks/backups.hpp"

namespace tarn::library {
namespace {

constexpr std::string_view kNotingJob = "noting which job writes an array";

// It is never destroyed, as calls may outlast main.
struct OwnJob {
  static OwnJob& get() {
    static OwnJob& job = *new OwnJob;
    return job;
  }

  std::mutex mutex;
  std::optional<blocks::ReceiptKey> badge;
  std::set<std::pair<ArrayId, blocks::ReceiptKey>> left;  // Some of what it need not leave again.
};

std::optional<blocks::ReceiptKey> own_badge() {
  const std::lock_guard lock(OwnJob::get().mutex);
  return OwnJob::get().badge;
}

void leave_receipt(const store::Placed& array, blocks::ReceiptKey key) {
  constexpr std::size_t kMostRemembered = std::size_t{1} << 16;
  OwnJob& job = OwnJob::get();
  std::unique_lock lock(job.mutex);
  if (job.left.contains({array.array, key})) return;
  lock.unlock();
  preparing([&] {
    checked(kNotingJob, program(kNotingJob).connection->ask([&](store::Client& store, auto done) {
      store::add_receipts(store.cluster(), array.in_one_group(), {key}, std::move(done));
    }));
  });
  lock.lock();
  if (job.left.size() >= kMostRemembered) job.left.clear();
  job.left.emplace(array.array, key);
}

}  // namespace

void begin_job(const std::string& step) {
  const std::string name = blocks::private_name(step, program(kNotingJob).connection->user());
  const std::lock_guard lock(OwnJob::get().mutex);
  if (!OwnJob::get().badge) OwnJob::get().badge = blocks::Receipts::badge_of(name);
}

bool is_in_job() { return own_badge().has_value(); }

void leave_badge(const store::Placed& array) {
  if (const auto badge = own_badge()) leave_receipt(array, *badge);
}

void leave_trace(const Record& array, const std::string& name) {
  if (const auto badge = own_badge())
    leave_receipt(store::Placed::of(array, *program(kNotingJob).connection->map()),
                  blocks::Receipts::trace_of(*badge, name));
}

}  // namespace tarn::library
