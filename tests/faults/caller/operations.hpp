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

// Arrays in which one actor's loops leave what they read.
struct Notebook {
  Grid copy;
  Array<Value, 1> sums;
  Array<Value, 1> lookups;

  static Notebook create(Actor& actor, std::uint32_t id);
};

// Part of the step that is open: a stencil, a reduction along an axis, or scattered lookups.
Accesses read_into(const Notebook& notebook, const Table& table, Value salt);
// One loop of scattered, dependent reads of one table, and increments of another.
void run_lookups(Actor& actor, const Tables& tables, const Table& table, const Notebook& notebook);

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
  // It may use `put` instead. With `fail`, the last iteration throws.
  void run(const std::optional<ReceiptSlot>& slot, bool fail = false) const;
};

void take_snapshot(Actor& actor, const Table& table);
void call_on(Actor& actor, const Tables& tables, const Table& table);
void run_loop(Actor& actor, const Tables& tables, const Table& table);
void run_failing_loop(Actor& actor, const Tables& tables, const Table& table);
// For one thread of a program. In turn: alone, in a step, and with scratch space in a step.
void run_serial_loops(Actor& actor, const Tables& tables, const Table& table);

void run_step(Actor& actor, const Tables& tables, const Table& table, const Notebook& notebook);
void run_named_step(Actor& actor, const Tables& tables, const Table& table,
                    const Notebook& notebook);
void run_overlapped_steps(Actor& actor, const Table& table, const Notebook& notebook);

std::string name_for(const Attempt& attempt);
// Every other step is.
inline bool is_deferred(const Attempt& attempt) { return attempt.number % 2 == 1; }
// Performs the attempt as a step, named by its `call`. `closure` gives the step's accesses.
bool perform_step(Actor& actor, Attempt& attempt, const StepOptions& locks,
                  const std::function<Accesses()>& closure, bool may_conflict);
// Performs the attempts as a chain of named, overlapped steps. Gives whether all were saved.
bool perform_chain(Actor& actor, std::span<Attempt> attempts,
                   const std::function<Accesses(std::size_t)>& closure, bool may_conflict);

}  // namespace tarn::faults
