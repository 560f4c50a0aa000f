#include "store/replication/entries.hpp"

#include <algorithm>

namespace tarn::replication {
namespace {

constexpr std::uint64_t kEntryOverhead = 128;  // Roughly what an empty entry takes in memory.

}  // namespace

const Entries::Slot& Entries::slot(LogIndex index) const {
  TARN_CHECK(index > base_.index && index - base_.index <= slots_.size());
  return slots_[index - base_.index - 1];
}

Position Entries::position(LogIndex index) const {
  return index == base_.index ? base_ : Position{at(index).term, index};
}

const Membership& Entries::members_at(LogIndex index) const {
  TARN_CHECK(index >= base_.index);
  return std::prev(memberships_.upper_bound(index))->second;
}

std::uint64_t Entries::end_of(LogIndex index) const {
  return index == base_.index ? base_end_ : slot(index).end;
}

std::uint64_t Entries::bytes_between(LogIndex after, LogIndex through) const {
  return end_of(through) - end_of(after);
}

std::vector<Entry> Entries::copy(LogIndex first, std::uint64_t bytes) const {
  std::vector<Entry> entries;
  for (LogIndex index = first, end = last().index; index <= end; ++index) {
    if (index > first && bytes_between(first - 1, index) > bytes) break;
    entries.push_back(at(index));
  }
  return entries;
}

bool Entries::holds(Position wanted) const {
  return wanted.index >= base_.index && wanted.index <= last().index &&
         position(wanted.index) == wanted;
}

std::optional<Position> Entries::last_within(Position limit) const {
  if (limit.index < base_.index || limit.term < base_.term) return std::nullopt;
  const auto beyond = std::ranges::partition_point(
      slots_, [&](const Slot& slot) { return slot.entry.term <= limit.term; });
  return position(std::min<LogIndex>(limit.index, base_.index + (beyond - slots_.begin())));
}

void Entries::append(Entry entry) {
  const LogIndex previous = last().index;
  std::uint64_t end = end_of(previous) + kEntryOverhead;
  if (const auto* command = std::get_if<Buffer>(&entry.content)) {
    end += command->size();
  } else if (const auto* era = std::get_if<NewEra>(&entry.content)) {
    memberships_[previous + 1] = era->members;
    lineage_.eras[previous + 1] = {era->token, epoch_of(entry.term), era->cause};
  } else {
    memberships_[previous + 1] = std::get<Membership>(entry.content);
  }
  slots_.push_back({std::move(entry), end});
}

void Entries::truncate_after(LogIndex index) {
  TARN_CHECK(index >= base_.index && index <= last().index);
  slots_.resize(index - base_.index);
  memberships_.erase(memberships_.upper_bound(index), memberships_.end());
  lineage_ = lineage_.through(index);
}

void Entries::drop_first() {
  base_end_ = end_of(base_.index + 1);
  base_ = position(base_.index + 1);
  slots_.pop_front();
  if (memberships_.contains(base_.index)) memberships_.erase(memberships_.begin());
}

void Entries::reset(Position base, Membership members, Lineage lineage) {
  base_ = base;
  lineage_ = std::move(lineage);
  slots_.clear();
  memberships_ = {{base.index, std::move(members)}};
}

}  // namespace tarn::replication
