// What `tarn backup` and `tarn restore` can do with a folder of backups. Each prints its outcome.
#pragma once

#include "cli/backup/crew.hpp"

namespace tarn::cli {

// Which files of the cluster's last backup a new one may use.
enum class Reuse : std::uint8_t { kNone, kThoseReadAgain, kThoseOfTheRightSize };
Status take_backup(Crew& crew, Reuse reuse);

// With a number, it lists that backup's arrays.
Status list_backups(Crew& crew, std::optional<backup::Number> only);
Status verify_backups(Crew& crew, std::optional<backup::Number> only);

struct Pruning {
  std::size_t count = 1;  // That are kept. It is at least 1.
  bool of_all_clusters = false;
  bool only_sizes = false;  // Those are enough to call a backup whole.
};
Status prune_backups(Crew& crew, const Pruning& wanted);

struct Selection {
  std::optional<backup::Number> backup;  // By default, the newest.
  std::vector<std::string> names;        // Or prefixes that end in a slash. By default, all.
  std::string new_name;                  // For the only one of those.
  bool with_shares = false;
  // These go back to the backup. Their arrays are restored, besides any `names`.
  std::vector<std::string> jobs;
  std::vector<std::string> job_prefixes;
  std::optional<std::string> user;  // Whose jobs those are. The operator's name is empty.
};
Status restore_backup(Crew& crew, const Selection& selection);

}  // namespace tarn::cli
