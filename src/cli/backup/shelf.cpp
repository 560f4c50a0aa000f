#include "cli/backup/shelf.hpp"

#include <fmt/chrono.h>

namespace tarn::cli {

Result<Shelf> Shelf::read(Crew& crew, const backup::order::Survey::Reply& found) {
  Shelf shelf;
  shelf.heirs_ = found.heirs;
  shelf.self_ = backup::author_of(crew.store().file().id, found.founding);
  for (const backup::Number number : found.complete) {
    auto read = crew.run(backup::order::ReadManifest{number});
    if (!read.ok()) return read.status();
    read->manifest.contents = {};
    shelf.backups_[number] = {std::move(*read)};
  }
  shelf.name_authors(crew.store().file().id, found.is_adopted);
  return shelf;
}

Result<Shelf> Shelf::find(Crew& crew, std::optional<backup::Number> only) {
  auto found = crew.enter(backup::order::Survey{});
  if (!found.ok()) return found.status();
  if (found->complete.empty())
    return fault(Code::kNotFound, "the nodes find no complete backup in {}", crew.folder());
  if (only && !found->complete.contains(*only)) {
    return fault(Code::kNotFound,
                 "{} has no backup {}. `tarn backup --list` shows those that it has", crew.folder(),
                 *only);
  }
  return read(crew, *found);
}

// Format 1 names no founding. Such a backup goes with the first that has since saved any array
// under the same cluster file. Until there is one, it is this cluster's if that has saved nothing.
// It never goes with an adopted cluster, whose original may have taken it.
void Shelf::name_authors(std::uint64_t cluster, bool is_adopted) {
  std::map<std::uint64_t, backup::Author> successors;
  for (auto& [number, one] : backups_) {
    const backup::Manifest& manifest = one.manifest;
    if (!one.damage.ok()) continue;
    one.author = backup::author_of(manifest.cluster, manifest.later.founding);
    if (manifest.later.founding != 0 && manifest.later.arrays > 0 && !manifest.later.is_adopted)
      successors.emplace(manifest.cluster, *one.author);
  }
  if (!is_adopted && !newest().contains(self_)) successors.emplace(cluster, self_);
  for (auto& [number, one] : backups_) {
    if (one.author && one.manifest.later.founding == 0 && successors.contains(one.manifest.cluster))
      one.author = successors.at(one.manifest.cluster);
  }
}

std::map<backup::Author, backup::Number> Shelf::newest() const {
  std::map<backup::Author, backup::Number> numbers;
  for (const auto& [number, one] : backups_)
    if (one.author) numbers[*one.author] = number;
  return numbers;
}

Status Shelf::check_none_damaged_after(backup::Number number) const {
  for (const auto& [later, one] : backups_)
    if (later > number && !one.damage.ok()) return one.damage;
  return {};
}

std::optional<backup::Number> Shelf::base() const {
  const auto numbers = newest();
  if (!numbers.contains(self_) || !check_none_damaged_after(numbers.at(self_)).ok())
    return std::nullopt;
  return numbers.at(self_);
}

Result<backup::Number> Shelf::usual(bool fills_cluster) const {
  const auto numbers = newest();
  std::set<backup::Number> choices;
  // A cluster that has never saved an array may only be waiting to be filled.
  for (const auto& [number, one] : backups_)
    if (one.author && one.manifest.later.arrays > 0) choices.insert(numbers.at(*one.author));
  if (!fills_cluster && numbers.contains(self_) && choices.contains(numbers.at(self_))) {
    choices = {numbers.at(self_)};
  } else {
    for (const auto& [after, heir] : heirs_) {
      if (choices.contains(after) && backups_.at(after).author != self_ && numbers.contains(heir) &&
          numbers.at(heir) > after && backups_.at(numbers.at(heir)).manifest.later.arrays > 0)
        choices.erase(after);
    }
  }
  if (choices.size() > 1) {
    return fault(Code::kInvalid,
                 "the folder has the backups of {} clusters, whose newest are {}. Choose one with "
                 "--backup. `tarn backup --list` shows them",
                 choices.size(), fmt::join(choices, " and "));
  }
  const backup::Number chosen = choices.empty() ? backups_.rbegin()->first : *choices.begin();
  if (Status status = check_none_damaged_after(chosen); !status.ok())
    return reworded(status, "{}. Choose an earlier backup with --backup", status.message);
  return chosen;
}

Result<backup::Manifest> read_manifest(Crew& crew, backup::Number number) {
  auto read = crew.run(backup::order::ReadManifest{number});
  if (!read.ok()) return read.status();
  if (!read->damage.ok()) return read->damage;
  backup::Manifest manifest = std::move(read->manifest);
  if (manifest.later.parts.empty()) return manifest;
  std::vector<backup::order::ReadPart> orders;
  orders.reserve(manifest.later.parts.size());
  for (const backup::FileId& part : manifest.later.parts) orders.push_back({part});
  const auto parts = crew.run_all(orders);
  if (!parts.ok()) return parts.status();
  Payload bytes;
  for (const backup::Blobs& part : *parts)
    for (const storage::Blob& blob : part) bytes.push_back(blob.bytes);
  Result<backup::Contents> contents =
      backup::decode_contents(flatten(bytes), manifest.format.version);
  if (!contents.ok())
    return fault(Code::kCorrupt, "backup {} {}", number, contents.status().message);
  manifest.contents = std::move(*contents);
  return manifest;
}

std::string time_of(const backup::Manifest& manifest) {
  return fmt::format("{:%F %T} UTC", fmt::gmtime(static_cast<std::time_t>(manifest.taken_s)));
}

std::string count_of(std::uint64_t arrays) {
  return fmt::format("{} array{}", arrays, arrays == 1 ? "" : "s");
}

}  // namespace tarn::cli
