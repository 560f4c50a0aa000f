#include "caller/loops/transfers.hpp"

#include "base/thresholds.hpp"
#include "caller/loops/sums.hpp"
#include "worker/protocol/writes.hpp"

namespace tarn::loops {
namespace {

using worker::Outcome;

constexpr std::size_t kBytesPerRound = std::size_t{64}
                                       << 20;  // Of blocks read or written by the caller.
constexpr std::size_t kBlockBytesPerRead = std::size_t{2} << 20;  // One thread decodes them.

// To the latest launch, which has been `sent` that many messages.
void deliver(WorkerGroup& workers, KeptWrites::Batch writes, std::uint32_t step,
             std::uint64_t& sent, Outcome& outcome) {
  workers.tally().add(step, writes.size());
  auto messages = address_writes(std::move(writes), workers.snapshot(),
                                 workers.ref_to(workers.next_launch() - 1), outcome);
  workers.note_writes(outcome);
  const ProgramId program = workers.incarnations().program;
  for (std::size_t next = 0; next < messages.size() && outcome.status.ok();) {
    std::vector<net::Request> requests;
    for (std::size_t bytes = 0; next < messages.size() && bytes < kBytesPerRound; ++next) {
      messages[next].second.id = sent++;
      requests.push_back(net::request({messages[next].first, program}, messages[next].second));
      bytes += size_of(requests.back().payload);
    }
    outcome.add(
        workers.call_each<Nothing>(std::move(requests), [](std::size_t, Nothing, Outcome&) {}));
  }
}

// Each message is for one home of one group.
std::vector<std::pair<NodeId, worker::ReadBoxes>> address_reads(
    WorkerGroup& workers, const workspace::OpenArray& array,
    std::span<const worker::BlockBox> boxes) {
  std::vector<std::pair<NodeId, worker::ReadBoxes>> messages;
  std::map<std::pair<GroupId, NodeId>, std::size_t> latest;
  for (const worker::BlockBox& box : boxes) {
    const GroupId group = array.layout.group_of(box.block);
    const NodeId node = workers.homes().home_of(array.layout, box.block);
    auto [position, is_new] = latest.try_emplace({group, node}, messages.size());
    if (is_new || messages[position->second].second.boxes.size() * array.shape.bytes() >=
                      kBlockBytesPerRead) {
      position->second = messages.size();
      worker::ReadBoxes message{.after = workers.ref_to(workers.next_launch()),
                                .slot = array.spec.slot};
      if (const std::optional<LogIndex> index = workers.snapshot().index_of(group);
          index && workers.next_launch() == 0)
        message.spec = {.arrays = {array.spec}, .indices = {{group, *index}}};
      messages.emplace_back(node, std::move(message));
    }
    messages[position->second].second.boxes.push_back(box);
  }
  return messages;
}

}  // namespace

Outcome fetch_boxes(WorkerGroup& workers, Slot slot, const Boxes& boxes, const TakeBox& take) {
  const workspace::OpenArray* array = workers.snapshot().array(slot);
  if (array == nullptr) return {.status = workspace::dead_handle()};
  const auto bytes_in = [&](const worker::BlockBox& box) {
    return static_cast<std::size_t>(box.lattice().size()) * array->element_size;
  };
  std::set<NodeId> homes;
  for (const worker::BlockBox& box : boxes)
    homes.insert(workers.homes().home_of(array->layout, box.block));
  Outcome outcome = workers.enrol(homes);
  const ProgramId program = workers.incarnations().program;
  for (std::span rest(boxes); !rest.empty() && outcome.status.ok();) {
    std::size_t count = 0;
    for (std::size_t bytes = 0;
         count < std::min<std::size_t>(rest.size(), threshold(Threshold::kBoxesInRound)) &&
         bytes < kBytesPerRound;
         ++count) {
      bytes += bytes_in(rest[count]);
      outcome.read[array->spec.id].add(rest[count].block);
    }
    const auto messages = address_reads(workers, *array, rest.first(count));
    rest = rest.subspan(count);
    std::vector<net::Request> requests;
    requests.reserve(messages.size());
    for (const auto& [node, message] : messages)
      requests.push_back(net::request({node, program}, message));
    outcome.add(workers.call_each<worker::ReadBoxes::Reply>(
        std::move(requests), [&](std::size_t position, const auto& parts, Outcome& all) {
          const Boxes& asked = messages[position].second.boxes;
          const auto fits = [&](const worker::BlockBox& box, const Buffer& part) {
            return part.empty() || part.size() == bytes_in(box);
          };
          if (!std::ranges::equal(asked, parts, fits))
            return all.add({.status = worker::reply_of_wrong_size()});
          for (std::size_t k = 0; k < asked.size(); ++k)
            take(asked[k],
                 (parts[k].empty() ? workspace::zero_block(bytes_in(asked[k])) : parts[k]).bytes());
        }));
  }
  return outcome;
}

Outcome send_writes(WorkerGroup& workers, const Operation::Writes& writes, std::uint32_t step) {
  Outcome outcome = workers.launch(worker::Idle{}, {}, {}, step);
  std::uint64_t sent = 0;
  deliver(workers, writes.blocks, step, sent, outcome);
  for (std::size_t k = 0; writes.more && k < writes.more->batches() && outcome.status.ok(); ++k) {
    Result<KeptWrites::Batch> batch = writes.more->batch(k);
    if (!batch.ok()) return {.status = batch.status()};
    deliver(workers, std::move(*batch), step, sent, outcome);
  }
  return outcome;
}

// The results are written as increments and the reads go unreported, so that if another program
// changes the elements, the step is replayed and doesn't fail.
Outcome send_sums(WorkerGroup& workers, const Operation::Sums& sums, std::uint32_t step) {
  if (workers.snapshot().array(sums.slot) == nullptr) return {.status = workspace::dead_handle()};
  const workspace::OpenArray& array = *workers.snapshot().array(sums.slot);
  Boxes boxes;
  for (const auto& [block, elements] : sums.terms)
    boxes.push_back(worker::BlockBox::whole(array, block));
  Operation::Writes writes;
  blocks::BlockSets assigned;
  Outcome outcome =
      fetch_boxes(workers, sums.slot, boxes, [&](const worker::BlockBox& box, Bytes contents) {
        const BlockNumber block = box.block;
        workspace::BlockWrites& changes =
            writes.blocks.emplace_back(workspace::BlockWrites{sums.slot, block});
        for (const auto& [offset, terms] : sums.terms.at(block)) {
          const detail::Bits before = array.load(contents.data(), offset);
          const detail::Bits after = add_in_turn(array.spec.type, before, terms);
          if (after == before ||
              workspace::term_of(array.spec.type, after) != detail::to_bits(-0.0)) {
            add_difference(array.spec.type, before, after, offset, changes.increments);
            continue;
          }
          // Only other modes than the default reach -0, and no exact sum can.
          changes.assignments.offsets.push_back(offset);
          changes.assignments.values.push_back(after);
          changes.assignments.iterations.push_back(0);
          assigned[array.spec.id].add(block);
        }
      });
  if (outcome.status.ok()) outcome = send_writes(workers, writes, step);
  worker::add_to(outcome.read, assigned);
  return outcome;
}

}  // namespace tarn::loops
