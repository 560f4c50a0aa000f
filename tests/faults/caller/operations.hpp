// The operations that callers draw from. Each performs and records one, or a few that belong
// together.
#pragma once

#include "faults/caller/actor.hpp"

namespace tarn::faults {

// Outside any transaction.
void use_element(Actor& actor, const Table& table);
void add_to_counter(Actor& actor, const Table& table, Index row);
void use_name(Actor& actor);
void read_name(int name, Accesses& reads);

// Each of these is a transaction, or part of the step that is open.
Accesses read_by_reduce(const Table& table);
Accesses read_by_get(const Table& table);

// A forall over a table that changes some of its rows, in one of several ways.
struct RowChange {
  enum class Kind : std::uint8_t { kReplaceRow, kReplaceBody, kIncrement, kReadAndAssign, kCount };

  Table table;
  Kind kind{};
  Index first_row = 0;  // One of those that it changes.
  std::uint64_t rows = 0;
  Value value = 0;

  static RowChange draw(Actor& actor, const Table& table);
  Accesses accesses() const;
  // With `fail`, the last iteration throws.
  void run(const std::optional<ReceiptSlot>& slot, bool fail = false) const;
};

void take_snapshot(Actor& actor, const Table& table);
void call_on(Actor& actor, const Tables& tables, const Table& table);
void run_loop(Actor& actor, const Tables& tables, const Table& table);
void run_failing_loop(Actor& actor, const Tables& tables, const Table& table);

void run_step(Actor& actor, const Tables& tables, const Table& table);
void run_named_step(Actor& actor, const Tables& tables, const Table& table);
void run_overlapped_steps(Actor& actor, const Table& table);

}  // namespace tarn::faults
