#include "store/server/origin.hpp"

namespace tarn::server {
namespace {

// The name is this, the format's version and the origin, between dots.
constexpr const char* kOriginPrefix = "origin.";

std::string note_of(storage::Origin origin) {
  return fmt::format("{}1.{:016x}", kOriginPrefix, number(origin));
}

}  // namespace

Provenance provenance_by(const std::vector<std::string>& names, storage::Origin origin) {
  Provenance provenance = Provenance::kUnknown;
  for (const std::string& name : names) {
    if (!name.starts_with(kOriginPrefix)) continue;
    if (name != note_of(origin)) return Provenance::kCopy;
    provenance = Provenance::kOriginal;
  }
  return provenance;
}

Result<Provenance> provenance_of(storage::Disk& disk) {
  const auto names = disk.list(kOriginPrefix);
  if (!names.ok()) return names.status();
  if (!names->empty() || !disk.holds_only_copies("log."))
    return provenance_by(*names, disk.origin());
  // Release 0.3.0 noted no origin. The first write would end the only sign of a copy.
  const auto note = disk.open(note_of(storage::Origin::kElsewhere), {.create = true});
  if (!note.ok()) return note.status();
  return Provenance::kCopy;
}

Status make_original(storage::Disk& disk) {
  const std::string note = note_of(disk.origin());
  const auto names = disk.list(kOriginPrefix);
  if (!names.ok()) return names.status();
  if (names->empty()) return disk.open(note, {.create = true}).status();
  for (const std::string& name : *names) {
    if (name == note) continue;
    if (Status renamed = disk.rename(name, note); !renamed.ok()) return renamed;
  }
  return {};
}

}  // namespace tarn::server
