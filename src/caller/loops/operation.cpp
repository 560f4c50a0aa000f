#include "caller/loops/operation.hpp"

#include "worker/protocol/writes.hpp"

namespace tarn::loops {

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
