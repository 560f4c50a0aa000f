#include "backup/job.hpp"

#include <thread>

#include "store/catalog/gather.hpp"

namespace tarn::backup {
namespace {

auto perform(Job& job, const order::Survey& order) {
  return job.folder().survey(order.takes_pulse);
}
auto perform(Job& job, const order::Begin& order) { return job.folder().begin(order.attempt); }
auto perform(Job& job, const order::Pulse& order) { return job.folder().pulse(order.attempt); }
auto perform(Job& job, const order::GiveUp& order) { return job.folder().give_up(order.attempt); }
auto perform(Job& job, const order::Prune& order) { return job.folder().prune(order); }

auto perform(Job& job, const order::Finish& order) {
  return job.folder().finish(order.attempt, order.manifest);
}

auto perform(Job& job, const order::ReadManifest& order) {
  return job.folder().read_manifest(order.number);
}

Result<order::ListPacks::Reply> perform(Job& job, const order::ListPacks& order) {
  Result<BlockIndex> index = job.folder().read_index(order.index);
  if (!index.ok()) return order::ListPacks::Reply{.damage = index.status()};
  return order::ListPacks::Reply{std::move(index->packs)};
}

Result<order::CheckPacks::Reply> perform(Job& job, const order::CheckPacks& order) {
  order::CheckPacks::Reply findings;
  std::size_t checked = 0;
  for (const FileId& pack : order.packs) {
    const Status whole =
        order.only_sizes ? job.folder().check_size(pack) : job.folder().read(pack).status();
    findings.push_back(whole.message);
    if (Status wanted = job.note_progress(++checked, order.packs.size()); !wanted.ok())
      return wanted;
  }
  return findings;
}

template <class T>
Result<Buffer> encoded(const Result<T>& reply) {
  if (!reply.ok()) return reply.status();
  return wire::encode_flat(*reply);
}

Result<Buffer> encoded(const Status& status) { return encoded(catalog::result_of(status)); }

}  // namespace

Result<Buffer> Job::carry_out(const Order& order) {
  return std::visit([this](const auto& one) { return encoded(perform(*this, one)); }, order);
}

Status Job::note_progress(std::size_t done, std::size_t total) {
  // A node has two jobs, which then work for a tenth of the time, as a lower class does.
  constexpr int kRestPerWork = 19;
  signals_.fraction = static_cast<double>(done) / static_cast<double>(total);
  const Time until = loop_.now() + kRestPerWork * (loop_.now() - rested_at_);
  while (signals_.gives_way && !signals_.is_abandoned && loop_.now() < until)
    std::this_thread::sleep_for(std::min<Duration>(until - loop_.now(), Watch::kInterval));
  rested_at_ = loop_.now();
  if (!signals_.is_abandoned) return {};
  return fault(Code::kUnreachable, "it stopped, as it heard nothing from the command");
}

}  // namespace tarn::backup
