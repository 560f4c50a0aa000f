#include "store/catalog/janitor.hpp"

#include "store/blocks/protocol.hpp"
#include "store/catalog/gather.hpp"

namespace tarn::catalog {
namespace {

constexpr Duration kDropDeadline = std::chrono::seconds(3);
constexpr std::size_t kUnaskedDropsAtOnce = 16;

}  // namespace

Janitor::Janitor(net::Transport& transport, Replica& replica, const MapCache& cache)
    : scheduler_(transport.scheduler()),
      replica_(replica),
      router_(transport, cache.holders(), kDropDeadline) {}

void Janitor::finish_removal(ArrayId array, Done<> done) {
  // An unconfirmed leader might not have heard of the removal, and take it for finished.
  replica_.confirm([this, array, done = std::move(done)](const Result<Nothing>& confirmed) {
    if (!confirmed.ok() || !replica_.state().directory().dropping().contains(array)) {
      return done(confirmed);
    }
    drop_everywhere(array);
    waiting_[array].push_back(done);
  });
}

void Janitor::tidy() {
  for (const ArrayId array : replica_.state().directory().dropping()) {
    if (waiting_.size() >= kUnaskedDropsAtOnce) break;
    drop_everywhere(array);
  }
  const std::uint32_t now_s = scheduler_.unix_seconds();
  if (replica_.state().needs_sweep(now_s)) {
    replica_.propose(entry::Sweep{now_s}, [](const Result<Outcome>&) {});
  }
}

void Janitor::drop_everywhere(ArrayId array) {
  if (!waiting_.try_emplace(array).second) return;
  std::vector<std::pair<GroupId, net::Request>> requests;
  for (const GroupId group : all_groups(replica_.state().map())) {
    if (group == kCatalogGroup) continue;
    requests.emplace_back(group, net::request({}, blocks::DropArray{group, array}));
  }
  const auto one_done =
      gather(requests.size(), [this, array](const Status& status) { report(array, status); });
  router_.call_each(std::move(requests), [one_done](std::size_t, const Result<Buffer>& reply) {
    one_done(reply.status());
  });
}

void Janitor::report(ArrayId array, const Status& status) {
  // If this entry is lost the array is dropped again, which does no harm.
  if (status.ok()) replica_.propose(entry::Dropped{array}, [](const Result<Outcome>&) {});
  const Status answer = status.ok() ? status : Status{Code::kBusy, status.message};
  const auto waiters = waiting_.extract(array);
  for (const Done<>& done : waiters.mapped()) done(result_of(answer));
}

}  // namespace tarn::catalog
