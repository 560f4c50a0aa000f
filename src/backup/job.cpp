#include "backup/job.hpp"

#include <thread>

#include "store/catalog/gather.hpp"

namespace tarn::backup {
namespace {

Result<order::Survey::Reply> with_founding(const Job& job, Result<order::Survey::Reply> found) {
  if (!found.ok()) return found;
  found->founding = job.site().founding;
  found->is_adopted = job.site().is_adopted;
  return found;
}

auto perform(Job& job, const order::Survey& order) {
  return with_founding(job, job.folder().survey(order.takes_pulse));
}

auto perform(Job& job, const order::Begin& order) {
  return with_founding(job, job.folder().begin(order.attempt));
}

auto perform(Job& job, const order::SavePart& order) {
  return job.folder().write_twice(order.attempt, kCatalogGroup, {order.part});
}

auto perform(Job& job, const order::ReadPart& order) { return job.folder().read(order.part); }
auto perform(Job& job, const order::NoteHeir& order) { return job.folder().note_heir(order.heir); }
auto perform(Job& job, const order::Pulse& order) { return job.folder().pulse(order.attempt); }
auto perform(Job& job, const order::GiveUp& order) { return job.folder().give_up(order.attempt); }
auto perform(Job& job, const order::Prune& order) { return job.folder().prune(order); }

auto perform(Job& job, const order::Finish& order) {
  return job.folder().finish(order.attempt, order.manifest);
}

// Whether another node may do better.
bool may_be_own(const Job& job, const Status& failure) {
  return failure.code == Code::kIo && !job.site().blames_files;
}

Result<order::ReadManifest::Reply> perform(Job& job, const order::ReadManifest& order) {
  order::ReadManifest::Reply reply = job.folder().read_manifest(order.number);
  if (may_be_own(job, reply.damage)) return reply.damage;
  if (may_be_own(job, reply.flaw)) return reply.flaw;
  return reply;
}

Result<order::ListPacks::Reply> perform(Job& job, const order::ListPacks& order) {
  Result<BlockIndex> index = job.folder().read_index(order.index);
  const Status damage = index.ok() ? job.folder().check_twins(order.index) : index.status();
  if (may_be_own(job, damage)) return damage;
  return order::ListPacks::Reply{index.ok() ? std::move(index->packs) : std::vector<FileId>{},
                                 damage};
}

Result<order::CheckPacks::Reply> perform(Job& job, const order::CheckPacks& order) {
  order::CheckPacks::Reply findings;
  std::size_t checked = 0;
  for (const FileId& pack : order.packs) {
    const Status whole = job.folder().check(pack, order.only_sizes);
    if (may_be_own(job, whole)) return whole;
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

Result<Buffer> carry_out(const Site& site, const Run& run, Signals& signals) {
  const std::optional<Order> order = wire::decode<Order>(run.order);
  if (!order) return fault(Code::kInvalid, "an order is malformed");
  if (std::holds_alternative<order::Begin>(*order) && run.identity == 0)
    if (Status made = os::make_folder(run.folder); !made.ok()) return made;
  Result<Folder> folder = Folder::open(run.folder, run.identity);
  if (std::holds_alternative<order::Survey>(*order) && folder.code() == Code::kNotFound)
    return wire::encode_flat(order::Survey::Reply{});
  if (!folder.ok()) return folder.status();
  Job job(site, std::move(*folder), signals);
  return std::visit([&](const auto& one) { return encoded(perform(job, one)); }, *order);
}

Status Job::note_progress(std::size_t done, std::size_t total, bool is_urgent) {
  // A node has two jobs, which then work for a tenth of the time, as a lower class does.
  constexpr int kRestPerWork = 19;
  signals_.fraction = static_cast<double>(done) / static_cast<double>(total);
  const Time until = site_.loop.now() + kRestPerWork * (site_.loop.now() - rested_at_);
  for (++signals_.steps;
       signals_.gives_way && !is_urgent && !signals_.is_abandoned && site_.loop.now() < until;
       ++signals_.steps)
    std::this_thread::sleep_for(std::min<Duration>(until - site_.loop.now(), Watch::kInterval));
  rested_at_ = site_.loop.now();
  if (!signals_.is_abandoned) return {};
  return fault(Code::kUnreachable, "it stopped, as it heard nothing from the command");
}

}  // namespace tarn::backup
