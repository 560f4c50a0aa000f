// The files that some backups need, and what is wrong with them.
#pragma once

#include "cli/backup/shelf.hpp"

namespace tarn::cli {

class Inspection {
 public:
  // Indices are read in any case.
  Inspection(Crew& crew, bool only_sizes) : crew_(crew), only_sizes_(only_sizes) {}

  // Gives what is wrong with the backup, or kConflict if it has been pruned. A pack that several
  // need is looked at once.
  Result<std::set<std::string>> add(const Shelf& shelf, backup::Number number);

  // Each has an empty text if it is whole.
  const std::map<backup::FileId, std::string>& files() const { return files_; }

 private:
  Result<std::set<std::string>> find_damage(const Shelf& shelf, backup::Number number);
  Status check(const std::set<backup::FileId>& packs, backup::Number number);

  Crew& crew_;
  bool only_sizes_;
  std::map<backup::FileId, std::string> files_;
};

}  // namespace tarn::cli
