#include "store/replication/excerpt.hpp"

#include <algorithm>

#include "store/storage/checksum.hpp"

namespace tarn::replication {
namespace {

constexpr std::size_t kCommandsInExcerpt = 16;
constexpr LogIndex kFarthestBack = 1024;
constexpr std::size_t kBytesChecked = 1024;  // A command's call is near its start.

std::optional<std::uint64_t> checksum_at(const Entries& entries, LogIndex index) {
  const auto* command = std::get_if<Buffer>(&entries.at(index).content);
  if (command == nullptr) return std::nullopt;
  return storage::checksum_of(command->bytes().first(std::min(command->size(), kBytesChecked)));
}

// Along one history, terms never fall.
bool are_out_of_order(Position one, Position other) {
  return one.term > other.term && one.index <= other.index;
}

}  // namespace

Excerpt excerpt_of(const Entries& entries, LogIndex commit) {
  const LogIndex last = entries.last().index;
  Excerpt excerpt{entries.position(commit), entries.last()};
  const LogIndex before = std::max(entries.base().index, last - std::min(last, kFarthestBack));
  for (LogIndex index = last; index > before && excerpt.checksums.size() < kCommandsInExcerpt;
       --index) {
    if (const auto checksum = checksum_at(entries, index))
      excerpt.checksums.emplace_back(entries.position(index), *checksum);
  }
  return excerpt;
}

Likeness compare(const Entries& entries, LogIndex commit, const Excerpt& theirs) {
  const Position own = entries.position(commit);
  const std::uint64_t epoch = epoch_of(entries.last().term);
  if (epoch_of(own.term) != epoch || epoch_of(theirs.commit.term) != epoch ||
      epoch_of(theirs.last.term) != epoch)
    return Likeness::kNone;
  if (are_out_of_order(own, theirs.commit) || are_out_of_order(theirs.commit, own))
    return Likeness::kContradictory;
  const LogIndex last = entries.last().index;
  Likeness likeness = last < theirs.commit.index ? Likeness::kShorter : Likeness::kCompatible;
  for (const auto& [position, checksum] : theirs.checksums) {
    if (position.index <= entries.base().index || position.index > last) continue;
    if (!entries.holds(position)) {
      if (position.index <= std::min(commit, theirs.commit.index)) return Likeness::kContradictory;
    } else if (checksum_at(entries, position.index) == checksum) {
      likeness = Likeness::kAlike;
    } else {
      return Likeness::kContradictory;
    }
  }
  return likeness;
}

}  // namespace tarn::replication
