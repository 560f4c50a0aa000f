// Decides which backups a prune removes, and which files the others need.
#include "cli/backup/actions.hpp"
#include "cli/backup/inspection.hpp"
#include "cli/survey.hpp"

namespace tarn::cli {
namespace {

class PruneRun {
 public:
  PruneRun(Crew& crew, const Pruning& wanted)
      : crew_(crew), wanted_(wanted), contents_(crew, false) {}

  // kConflict if a backup has finished or been pruned meanwhile.
  Status attempt() {
    const auto found = crew_.enter(backup::order::Survey{.takes_pulse = true});
    if (!found.ok()) return found.status();
    if (found->last == 0)
      return fault(Code::kNotFound, "the nodes find no backup in {}", crew_.folder());
    const Result<Shelf> shelf = Shelf::read(crew_, *found);
    if (!shelf.ok()) return shelf.status();
    order_ = {.through = found->last - (found->is_running ? 1 : 0)};
    choose(*shelf);
    if (order_.removes_a_newest && found->is_running)
      return fault(Code::kBusy, "backup {} is still being written. Nothing was deleted",
                   found->last);
    if (Status status = list_needed(*shelf); !status.ok()) return status;
    if (Status status = check_one_is_whole(*shelf); !status.ok()) return status;
    TARN_CHECK(order_.removed.empty() || !counted_.empty());
    const auto freed = order_.through == 0 ? std::uint64_t{0} : crew_.run(order_);
    if (!freed.ok()) return freed.status();
    fmt::print("Kept {} of {} backups, and freed {}.\n", counted_.size(),
               counted_.size() + order_.removed.size(), format_bytes(*freed));
    if (const std::size_t others = order_.kept.size() - counted_.size(); others > 0)
      fmt::print(
          "Left alone {} that other clusters or release 0.4.0 took, or may have. --all-clusters "
          "prunes those too.\n",
          others);
    if (order_.spared != 0)
      fmt::print(
          "Left alone all files up to backup {}, as it can't be read to see which it needs.\n",
          order_.spared);
    return {};
  }

 private:
  // A backup whose manifest is damaged may be any cluster's.
  void choose(const Shelf& shelf) {
    counted_.clear();
    for (auto next = shelf.backups().rbegin(); next != shelf.backups().rend(); ++next) {
      const auto& [number, one] = *next;
      // Format 1 can't tell a cluster from one that was adopted from its copy.
      const bool is_own = one.author == shelf.self() && one.manifest.later.founding != 0;
      const bool counts =
          is_own || (wanted_.of_all_clusters && (one.author || one.damage.code == Code::kCorrupt));
      const bool stays = !counts || counted_.size() < wanted_.count;
      (stays ? order_.kept : order_.removed)[number] = one.checksum;
      if (counts && stays) counted_.push_back(number);
      order_.removes_a_newest |= !stays && !one.author;
    }
    for (const auto& [author, number] : shelf.newest())
      order_.removes_a_newest |= order_.removed.contains(number);
  }

  Status list_needed(const Shelf& shelf) {
    Inspection sizes(crew_, true);
    for (const auto& [number, checksum] : order_.kept) {
      const auto findings = sizes.add(shelf, number);
      if (!findings.ok()) return findings.status();
      // Without these, there is no telling what it needs.
      const Shelf::Backup& one = shelf.backups().at(number);
      std::string damage = one.damage.message;
      for (const auto& [group, index] : one.manifest.indices)
        if (damage.empty()) damage = sizes.files().at(index);
      if (damage.empty()) continue;
      if (std::ranges::count(counted_, number) > 0) return refusal(number, damage);
      order_.spared = number;
    }
    for (const auto& [file, damage] : sizes.files()) order_.needed.insert(file);
    return {};
  }

  Status check_one_is_whole(const Shelf& shelf) {
    Inspection sizes(crew_, true);
    Inspection& inspection = wanted_.only_sizes || order_.removed.empty() ? sizes : contents_;
    Status status;
    for (const backup::Number number : counted_) {
      const auto findings = inspection.add(shelf, number);
      if (!findings.ok() || findings->empty()) return findings.status();
      fmt::print("Backup {} is damaged.\n", number);
      status = refusal(number, *findings->begin());
    }
    return status;
  }

  static Status refusal(backup::Number number, const std::string& damage) {
    return fault(Code::kCorrupt,
                 "backup {} would be kept, but {}. Nothing was deleted. Take a new backup, and "
                 "keep only those after this one",
                 number, damage);
  }

  Crew& crew_;
  const Pruning& wanted_;
  Inspection contents_;  // A further attempt needn't read them again.
  backup::order::Prune order_;
  std::vector<backup::Number> counted_;  // Those that stay as the newest COUNT, from the newest.
};

}  // namespace

Status prune_backups(Crew& crew, const Pruning& wanted) {
  PruneRun run(crew, wanted);
  const Status status = run.attempt();
  return status.code == Code::kConflict ? run.attempt() : status;
}

}  // namespace tarn::cli
