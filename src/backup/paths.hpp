// What lies where in a folder of backups.
//
//   identity/TOKEN       tells the folder from any other that may come to have its path
//   manifests/N          backup N. In format 1, an empty folder here says that N was ended
//   data/N/begun         keeps the number from being taken again
//   data/N/by-TOKEN/     the *claim* of the attempt that has the number. Its manifest is written
//                        here first, so once the claim is removed the attempt can't finish
//   data/N/manifest      the manifest's *twin*, which has the same bytes
//   data/N/pulse         keeps changing while that runs
//   data/N/GROUP/TOKEN   the packs and indices that it wrote, which later backups may use too
//   data/N/GROUP/twin-TOKEN  the twin of an index, or of a part of the catalog
//   data/new-TOKEN/      is about to be renamed
//   heirs/N-AUTHOR       that cluster was filled from another, whose newest backup was N
#pragma once

#include <charconv>
#include <random>

#include "backup/protocol.hpp"
#include "base/os/file.hpp"

namespace tarn::backup {

inline constexpr const char* kIdentity = "identity";
inline constexpr const char* kManifests = "manifests";
inline constexpr const char* kData = "data";
inline constexpr const char* kHeirs = "heirs";
inline constexpr const char* kBegun = "begun";
inline constexpr const char* kPulse = "pulse";
inline constexpr const char* kClaimPrefix = "by-";
inline constexpr const char* kDraftPrefix = "new-";
inline constexpr const char* kManifestPrefix = "manifest-";
inline constexpr const char* kTwinOfManifest = "manifest";
inline constexpr const char* kTwinPrefix = "twin-";

inline std::uint64_t new_token() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>(1)(device);
}

inline std::string with_token(std::string_view prefix, std::uint64_t token) {
  return fmt::format("{}{:016x}", prefix, token);
}

// The reverse, for the last part of a path.
inline std::optional<std::uint64_t> token_in(const os::Path& path, std::string_view prefix = "") {
  const std::string name = path.filename();
  if (!name.starts_with(prefix)) return std::nullopt;
  std::uint64_t token = 0;
  std::from_chars(name.data() + prefix.size(), name.data() + name.size(), token, 16);
  return name == with_token(prefix, token) ? std::optional(token) : std::nullopt;
}

inline std::string name_of_backup(Number backup) { return fmt::format("{:06}", backup); }

// 0 unless it is named as a backup is.
inline Number number_of(const os::Path& path) {
  const std::string name = path.filename();
  Number backup = 0;
  std::from_chars(name.data(), name.data() + name.size(), backup);
  return name == name_of_backup(backup) ? backup : 0;
}

inline os::Path manifest_of(Number backup) { return os::Path(kManifests) / name_of_backup(backup); }

inline os::Path data_of(Number backup) { return os::Path(kData) / name_of_backup(backup); }

inline os::Path claim_of(const order::Attempt& attempt) {
  return data_of(attempt.number) / with_token(kClaimPrefix, attempt.token);
}

inline os::Path path_of(const FileId& file) {
  return data_of(file.backup) / std::to_string(number(file.group)) / with_token("", file.token);
}

inline os::Path twin_of(Number backup) { return data_of(backup) / kTwinOfManifest; }

inline os::Path twin_of(const FileId& file) {
  return path_of(file).replace_filename(with_token(kTwinPrefix, file.token));
}

}  // namespace tarn::backup
