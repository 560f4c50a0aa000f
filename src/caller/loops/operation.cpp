#include "caller/loops/operation.hpp"

#include "base/exact/own_arithmetic.hpp"
#include "worker/partials.hpp"
#include "worker/protocol/writes.hpp"

namespace tarn::loops {

bool Operation::may_differ() const {
  if (const auto* convoy = std::get_if<Convoy>(&kind))
    return std::ranges::any_of(convoy->loops, &Operation::may_differ);
  return !repeats_itself && !std::holds_alternative<Writes>(kind) &&
         !std::holds_alternative<Sums>(kind);
}

bool Operation::gives_result(const worker::Outcome& outcome) const {
  if (const auto* convoy = std::get_if<Convoy>(&kind))
    return std::ranges::any_of(convoy->loops, &Operation::has_result);
  return has_result || (!outcome.partials.empty() && !outcome.partials.front().bytes.empty());
}

bool Operation::has_sure_answer() const {
  if (const auto* convoy = std::get_if<Convoy>(&kind))
    return std::ranges::all_of(convoy->loops, [](const Operation& loop) {
      return !loop.has_result || loop.has_sure_answer();
    });
  return answering != nullptr && !answering->answer_may_be_unset && !answering->ordered;
}

std::optional<std::uint64_t> Operation::hash_answer(const worker::Outcome& outcome) const {
  if (std::holds_alternative<Convoy>(kind)) return outcome.answers;
  if (answering == nullptr || !gives_result(outcome)) return std::nullopt;
  // Bits that may be unset are compared only where no digest of blocks can take their place.
  const auto has_digest = [&](ArrayId array) {
    return outcome.read.contains(array) || outcome.overwritten.contains(array);
  };
  if (!has_sure_answer() && std::ranges::all_of(outcome.arrays_written, has_digest))
    return std::nullopt;
  if (answering->ordered) {
    std::uint64_t leaves = 0;
    for (const worker::Partial& partial : outcome.partials) leaves += partial.leaves.value_or(0);
    return leaves;
  }
  const exact::OwnArithmetic own_arithmetic;  // The thread may round otherwise by the replay.
  worker::Outcome merged{.partials = outcome.partials};
  if (merged.partials.size() > 1)
    worker::merge_partials(*answering, job.packed, worker::Merge::kToOne, merged);
  if (merged.partials.empty()) return 0;
  return worker::hash_of_answer(*answering, {.bytes = std::move(merged.partials.front().bytes)});
}

std::size_t Operation::bytes() const {
  std::size_t total = sizeof *this + job.packed.size() + kept_globals.own_bytes();
  if (const auto* writes = std::get_if<Writes>(&kind))
    for (const workspace::BlockWrites& block : writes->blocks) total += worker::bytes_in(block);
  if (const auto* sums = std::get_if<Sums>(&kind))
    for (const auto& [block, elements] : sums->terms)
      for (const auto& [offset, terms] : elements) total += 80 + sizeof terms[0] * terms.size();
  if (const auto* convoy = std::get_if<Convoy>(&kind))
    for (const Operation& loop : convoy->loops) total += loop.bytes();
  return total;
}

}  // namespace tarn::loops
