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

decltype(Excerpt::losses) losses_in(const Lineage& lineage, LogIndex commit) {
  decltype(Excerpt::losses) losses;
  std::uint64_t before = 0;
  for (const auto& [index, era] : lineage.eras) {
    if (index > commit) break;
    if (era.epoch > 0) losses.try_emplace(era.epoch, index - 1, before);
    before = era.token;
  }
  return losses;
}

// An entry that is not known to be committed may have been acknowledged all the same.
bool may_have_writes_after(const Entries& entries, LogIndex index, std::uint64_t before_epoch) {
  if (index < entries.base().index) return true;
  while (++index <= entries.last().index) {
    const Entry& entry = entries.at(index);
    if (epoch_of(entry.term) < before_epoch && std::holds_alternative<Buffer>(entry.content))
      return true;
  }
  return false;
}

// A log of a later epoch continues one of an earlier only if the loss that ended that took no write
// of it. Each side checks as much as it has committed.
bool is_of_another_era(const Entries& entries, LogIndex commit, const Excerpt& theirs) {
  const Lineage& own = entries.lineage();
  const std::uint64_t own_epoch = epoch_of(entries.position(commit).term);
  const std::uint64_t their_epoch = epoch_of(theirs.commit.term);
  const auto differs = [&](LogIndex index, std::uint64_t token) {
    return index <= commit && own.token_at(index) != token;
  };
  if (const auto loss = theirs.losses.upper_bound(own_epoch); loss != theirs.losses.end()) {
    const auto [index, token] = loss->second;
    return differs(index, token) || may_have_writes_after(entries, index, loss->first);
  }
  const auto losses = losses_in(own, commit);
  // A group that has lost every log knows nothing of the epochs that it had.
  if (own_epoch > their_epoch && their_epoch > 0 && !losses.contains(their_epoch)) return true;
  const auto loss = losses.upper_bound(their_epoch);
  return (loss == losses.end() || theirs.commit.index <= loss->second.first) &&
         differs(theirs.commit.index, theirs.era);
}

// A place and term have only one entry, committed or not.
bool has_other_token(const Entries& entries, Position position, std::uint64_t token) {
  return entries.holds(position) && entries.lineage().token_at(position.index) != token;
}

}  // namespace

Excerpt excerpt_of(const Entries& entries, LogIndex commit) {
  const LogIndex last = entries.last().index;
  Excerpt excerpt{entries.position(commit), entries.last()};
  excerpt.era = entries.lineage().token_at(commit);
  excerpt.last_era = entries.lineage().token_at(last);
  excerpt.losses = losses_in(entries.lineage(), commit);
  const LogIndex before = std::max(entries.base().index, last - std::min(last, kFarthestBack));
  for (LogIndex index = last; index > before && excerpt.checksums.size() < kCommandsInExcerpt;
       --index) {
    if (const auto checksum = checksum_at(entries, index))
      excerpt.checksums.emplace_back(entries.position(index), *checksum);
  }
  return excerpt;
}

Likeness compare(const Entries& entries, LogIndex commit, const Excerpt& theirs) {
  if (is_of_another_era(entries, commit, theirs)) return Likeness::kContradictory;
  const Position own = entries.position(commit);
  const std::uint64_t epoch = epoch_of(entries.last().term);
  if (epoch_of(own.term) != epoch || epoch_of(theirs.commit.term) != epoch ||
      epoch_of(theirs.last.term) != epoch)
    return Likeness::kNone;
  if (are_out_of_order(own, theirs.commit) || are_out_of_order(theirs.commit, own) ||
      has_other_token(entries, theirs.commit, theirs.era) ||
      has_other_token(entries, theirs.last, theirs.last_era))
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
