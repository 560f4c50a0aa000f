// What `tarn backup` and `tarn restore` can do with a folder of backups. Each prints its outcome.
#pragma once

#include "cli/backup/crew.hpp"

namespace tarn::cli {

// One that `is_full` uses no file of an earlier one.
Status take_backup(Crew& crew, bool is_full);

// With a number, it lists that backup's arrays.
Status list_backups(Crew& crew, std::optional<backup::Number> only);
Status verify_backups(Crew& crew, std::optional<backup::Number> only);
// `count` is at least 1.
Status prune_backups(Crew& crew, std::size_t count);

struct Selection {
  std::optional<backup::Number> backup;  // By default, the newest.
  std::vector<std::string> names;        // Or prefixes that end in a slash. By default, all.
  std::string new_name;                  // For the only one of those.
};
Status restore_backup(Crew& crew, const Selection& selection);

// All that are complete, or just the one. kNotFound if there is none.
Result<std::set<backup::Number>> find_backups(Crew& crew, std::optional<backup::Number> only);
// Such as "2027-01-08 15:04:05 UTC".
std::string time_of(const backup::Manifest& manifest);
// Such as "3 arrays". It leaves out the library's own.
std::string count_of(const std::vector<catalog::ArrayInfo>& arrays);

}  // namespace tarn::cli
