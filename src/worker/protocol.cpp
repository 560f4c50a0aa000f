#include "worker/protocol.hpp"

#include "worker/stray.hpp"

namespace tarn::worker {
namespace {

constexpr std::size_t kDeliveryBytes = std::size_t{2} << 20;

}  // namespace

std::size_t bytes_in(const workspace::BlockWrites& writes) {
  return 64 + 20 * writes.assignments.offsets.size() + 4 * writes.increments.offsets.size() +
         8 * writes.increments.terms.size() + (writes.box ? writes.box->values.size() : 0);
}

void SiteReport::add(const SiteReport& other) {
  here += other.here;
  fetched += other.fetched;
  shipped += other.shipped;
  shipped_to_copy += other.shipped_to_copy;
  bytes_shipped += other.bytes_shipped;
  body_ns += other.body_ns;
  reads += other.reads;
  priced += other.priced;
  owner_hot += other.owner_hot;
  link_bound += other.link_bound;
  ship_ns += other.ship_ns;
  fetch_ns += other.fetch_ns;
}

void Moved::add(const Moved& other) {
  iterations += other.iterations;
  iteration_bytes += other.iteration_bytes;
  elements_fetched += other.elements_fetched;
  bytes_copied += other.bytes_copied;
  write_bytes += other.write_bytes;
}

void Traffic::add(const Traffic& other) {
  for (const auto& [name, moved] : other.arrays) arrays[name].add(moved);
  decisions.add(other.decisions);
  iterations_lent += other.iterations_lent;
  threads += other.threads;
  round_trip_ns += other.round_trip_ns;
  ns_per_byte += other.ns_per_byte;
  queued_ns += other.queued_ns;
  ran_ns += other.ran_ns;
}

void Outcome::append(Outcome later) {
  if (later.math_error.number != 0) math_error = {};
  add(std::move(later));
}

void Outcome::add(Outcome other) {
  if (status.ok() && !other.statics.empty()) statics = std::move(other.statics);
  segments.insert(segments.end(), other.segments.begin(), other.segments.end());
  needs_new_workers |= other.needs_new_workers;
  output.add(other.output);
  files.merge(other.files);
  math_error = std::max(math_error, other.math_error);
  raised_flags |= other.raised_flags;
  if (other.thread) thread = std::move(other.thread);
  if (status.ok() && !other.status.ok()) {
    status = std::move(other.status);
    suspect = other.suspect;
    needed = other.needed;
  }
  if (other.failure) {
    const bool crashed = other.failure->crashed || (failure && failure->crashed);
    if (!failure || other.failure->iteration < failure->iteration)
      failure = std::move(other.failure);
    failure->crashed = crashed;
  }
  if (other.overrun && (!overrun || other.overrun->iteration < overrun->iteration))
    overrun = other.overrun;
  std::move(other.partials.begin(), other.partials.end(), std::back_inserter(partials));
  add_to(read, other.read);
  add_to(overwritten, other.overwritten);
  groups_written.merge(other.groups_written);
  arrays_written.merge(other.arrays_written);
  for (const auto& [source, report] : other.sites) sites[source].add(report);
  traffic.add(other.traffic);
  census.add(std::move(other.census));
}

Buffer AddressForm::pack(std::span<const std::uint64_t> addresses) const {
  // Each word is written whole, and the next covers what it doesn't need.
  const MutableBuffer packed(addresses.size() * size + sizeof(std::uint64_t));
  std::byte* out = packed.data();
  for (const std::uint64_t address : addresses) {
    const std::uint64_t word =
        address >> kOffsetBits << offset_bits | (address & ((1U << kOffsetBits) - 1));
    std::memcpy(std::exchange(out, out + size), &word, sizeof word);
  }
  return packed.freeze(addresses.size() * size);
}

void add_to(blocks::BlockSets& sets, const blocks::BlockSets& more) {
  for (const auto& [array, blocks] : more) sets[array].add(blocks);
}

std::vector<std::pair<NodeId, Deliver>> address_writes(std::vector<workspace::BlockWrites> writes,
                                                       const workspace::Snapshot& snapshot,
                                                       LaunchRef launch, Outcome& outcome) {
  struct Filling {
    std::size_t position = 0;
    std::size_t bytes = kDeliveryBytes;
  };
  std::vector<std::pair<NodeId, Deliver>> messages;
  std::map<NodeId, Filling> filling;
  for (workspace::BlockWrites& block : writes) {
    if (snapshot.array(block.slot) == nullptr) {
      outcome.add({.status = workspace::dead_handle()});
      return {};
    }
    const workspace::OpenArray& array = *snapshot.array(block.slot);
    const GroupId group = array.layout.group_of(block.block);
    const workspace::Home* home = snapshot.home_of(group);
    if (home == nullptr) {
      outcome.add(strayed_to(group));
      return {};
    }
    outcome.groups_written.insert(group);
    outcome.arrays_written.insert(array.spec.id);
    if (block.box && block.box->count == array.layout.indices_of(block.block).count)
      outcome.overwritten[array.spec.id].add(block.block);
    Filling& open = filling[home->node];
    if (open.bytes >= kDeliveryBytes) {
      open = {messages.size(), 0};
      messages.emplace_back(home->node, Deliver{.launch = launch});
    }
    open.bytes += bytes_in(block);
    messages[open.position].second.writes.push_back(std::move(block));
  }
  return messages;
}

}  // namespace tarn::worker
