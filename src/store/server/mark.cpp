#include "store/server/mark.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>

namespace tarn::server {
namespace {

// The name is this, the format's version, the owner, the founding and the stage, between dots.
constexpr const char* kPrefix = "founding.";
constexpr std::string_view kVersion = "1";
constexpr std::array<std::string_view, 4> kStages{"blank", "pledged", "founder", "member"};

std::vector<std::string> parts_of_mark(const std::string& name) {
  std::vector<std::string> parts = absl::StrSplit(name, '.');
  parts.resize(5);
  return parts;
}

}  // namespace

std::optional<Allegiance> allegiance_in(const std::string& name) {
  const std::vector<std::string> parts = parts_of_mark(name);
  const auto* stage = std::ranges::find(kStages, parts[4]);
  std::uint64_t founding = 0;
  if (!name.starts_with(kPrefix) || parts[1] != kVersion || stage == kStages.end() ||
      !absl::SimpleHexAtoi(parts[3], &founding))
    return std::nullopt;
  return Allegiance{static_cast<Allegiance::Stage>(stage - kStages.begin()), FoundingId{founding}};
}

Mark::Mark(storage::Disk& disk, std::uint64_t cluster, NodeId node)
    : disk_(disk), owner_(fmt::format("node-{}-of-cluster-{:016x}", number(node), cluster)) {}

Result<Allegiance> Mark::read() const {
  const auto names = disk_.list(kPrefix);
  if (!names.ok()) return names.status();
  Allegiance found;
  for (const std::string& name : *names) {
    Result<Allegiance> merged = merge(found, name);
    if (!merged.ok()) return merged;
    found = *merged;
  }
  return found;
}

Result<Allegiance> Mark::merge(const Allegiance& found, const std::string& name) const {
  const std::optional<Allegiance> marked = allegiance_in(name);
  if (!marked) {
    return fault(Code::kDenied,
                 "{}/{} is of an unknown format. Nothing changed; run the version of Tarn that "
                 "wrote it",
                 folder(), name);
  }
  if (const std::string owner = parts_of_mark(name)[2]; owner != owner_) {
    return fault(Code::kInvalid,
                 "{} holds the data of {}, not of {}. Nothing changed; give this node its own "
                 "store, or an empty one",
                 folder(), owner, owner_);
  }
  if (found.is_bound() && marked->is_bound() && found.founding != marked->founding) {
    return fault(Code::kInvalid,
                 "{} mixes the files of two foundings of the cluster, as if one store was copied "
                 "over another. Nothing changed; give this node one of them, or an empty one",
                 folder());
  }
  return marked->stage > found.stage ? *marked : found;
}

std::string Mark::name_of(const Allegiance& allegiance) const {
  return fmt::format("{}{}.{}.{:016x}.{}", kPrefix, kVersion, owner_, number(allegiance.founding),
                     kStages.at(number(allegiance.stage)));
}

Status Mark::write(const Allegiance& allegiance) const {
  const std::string name = name_of(allegiance);
  const auto names = disk_.list(kPrefix);
  if (!names.ok()) return names.status();
  return names->empty() ? disk_.open(name, {.create = true}).status()
                        : disk_.rename(names->front(), name);
}

}  // namespace tarn::server
