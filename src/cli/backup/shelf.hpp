// The backups in a folder, and which cluster took each.
#pragma once

#include "cli/backup/crew.hpp"

namespace tarn::cli {

class Shelf {
 public:
  struct Backup : backup::order::ReadManifest::Reply {  // Without its contents.
    std::optional<backup::Author> author;               // Unless its manifest is damaged.
  };

  static Result<Shelf> read(Crew& crew, const backup::order::Survey::Reply& found);
  // kNotFound unless it has a complete backup, or the one.
  static Result<Shelf> find(Crew& crew, std::optional<backup::Number> only);

  const std::map<backup::Number, Backup>& backups() const { return backups_; }
  backup::Author self() const { return self_; }
  // Of each cluster.
  std::map<backup::Author, backup::Number> newest() const;
  // This cluster's newest, unless a later one may be its own too.
  std::optional<backup::Number> base() const;
  // The one that a restore loads unless it is told which. It is the newest, but one cluster's never
  // hides another's: kInvalid if that leaves a choice.
  Result<backup::Number> usual(bool fills_cluster) const;

 private:
  void name_authors(std::uint64_t cluster, bool is_adopted);
  Status check_none_damaged_after(backup::Number number) const;

  std::map<backup::Number, Backup> backups_;
  std::vector<backup::Heir> heirs_;
  backup::Author self_{};
};

// With its contents.
Result<backup::Manifest> read_manifest(Crew& crew, backup::Number number);

// Such as "2027-01-08 15:04:05 UTC".
std::string time_of(const backup::Manifest& manifest);
// Such as "3 arrays".
std::string count_of(std::uint64_t arrays);

}  // namespace tarn::cli
