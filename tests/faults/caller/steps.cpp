// Steps: plain, exclusive, named and overlapped.
#include "faults/caller/operations.hpp"

namespace tarn::faults {
namespace {

constexpr int kOverlapped = 3;

// Two loops with an element write between them, and reads at none, some or all of the joins.
class Script {
 public:
  Script(Actor& actor, const Table& table, const Table& other)
      : first_(RowChange::draw(actor, table)),
        second_(RowChange::draw(actor, other)),
        row_(actor.below(kRows)),
        value_(actor.unique()),
        reads_(actor.below(8)) {}

  Accesses writes() const {
    Accesses all = first_.accesses();
    all.push_back(element_write());
    append(all, second_.accesses());
    return all;
  }

  // Gives its reads and writes in order.
  Accesses run(const std::optional<ReceiptSlot>& slot) const {
    const Table& table = first_.table;
    Accesses all;
    if ((reads_ & 1) != 0) {
      all.push_back(history::read(table.cell(row_, kCounter), table.grid(row_, kCounter)));
    }
    first_.run(slot);
    append(all, first_.accesses());
    table.grid(row_, kRegister) = value_;
    all.push_back(element_write());
    if (reads_ == 2 || reads_ == 3) append(all, read_by_reduce(table));
    second_.run(std::nullopt);
    append(all, second_.accesses());
    if (reads_ == 4) append(all, read_by_get(second_.table));
    return all;
  }

  // One that reads nothing must merge with other programs' writes, and never conflict.
  bool reads() const {
    const auto reads_rows = [](const RowChange& change) {
      return change.kind == RowChange::Kind::kReadAndAssign;
    };
    return (reads_ != 0 && reads_ != 6) || reads_rows(first_) || reads_rows(second_);
  }

 private:
  static void append(Accesses& all, const Accesses& more) {
    all.insert(all.end(), more.begin(), more.end());
  }
  history::Access element_write() const {
    return history::write(first_.table.cell(row_, kRegister), value_);
  }

  RowChange first_;
  RowChange second_;
  Index row_;
  Value value_;
  Index reads_;
};

std::string name_for(const Attempt& attempt) { return "step " + std::to_string(attempt.number); }

void expect_saved(Attempt& attempt, bool saved, Accesses accesses) {
  if (!saved) attempt.wrong = "a step was skipped, though none of its name had been saved";
  attempt.operation.accesses = std::move(accesses);
}

// Gives whether it was saved.
bool perform_step(Actor& actor, const Tables& tables, const Table& table, Attempt& attempt) {
  const Table& other = tables.tables.at(actor.below(kTables));
  const Script script(actor, table, other);
  const bool locks = actor.below(2) == 0;
  attempt.operation.label = (locks ? "exclusive " : "") + attempt.operation.label;
  attempt.operation.accesses = script.writes();
  const ReceiptSlot slot = actor.receipt_for(attempt, tables);
  const StepOptions options =
      named(attempt.call) | (locks ? exclusive(table.grid, other.grid) : StepOptions{});
  const auto call = [&] {
    Accesses accesses;
    const bool saved = step(options, [&] { accesses = script.run(slot); });
    expect_saved(attempt, saved, std::move(accesses));
  };
  return actor.perform(attempt, call, !locks && script.reads());
}

}  // namespace

void run_step(Actor& actor, const Tables& tables, const Table& table) {
  Attempt attempt = actor.plan("step");
  perform_step(actor, tables, table, attempt);
}

void run_named_step(Actor& actor, const Tables& tables, const Table& table) {
  Attempt attempt = actor.plan("named step");
  attempt.call = name_for(attempt);
  if (!perform_step(actor, tables, table, attempt)) return;

  const RowChange change = RowChange::draw(actor, table);
  Attempt again = actor.plan("named step again");
  actor.perform(again, [&] {
    if (step(named(attempt.call), [&] { change.run(std::nullopt); })) {
      again.wrong = "two steps of one name were saved";
    }
  });
}

// Settling their names does the work of receipts, of which an actor can have only one in doubt.
void run_overlapped_steps(Actor& actor, const Table& table) {
  std::array<Attempt, kOverlapped> attempts;
  std::array<Accesses, kOverlapped> accesses;
  std::array<Saving, kOverlapped> saves;
  std::exception_ptr refusal;
  int begun = 0;
  for (; begun < kOverlapped && !refusal; ++begun) {
    const Script script(actor, table, table);
    Attempt& attempt = attempts.at(begun) = actor.plan("overlapped step", script.writes());
    attempt.call = name_for(attempt);
    actor.begin(attempt);
    try {
      saves.at(begun) =
          step_async(named(attempt.call), [&] { accesses.at(begun) = script.run(std::nullopt); });
    } catch (const OutcomeUnknown& earlier) {
      refusal = std::make_exception_ptr(Error(earlier.what()));  // About an earlier step.
    } catch (const Error&) {
      refusal = std::current_exception();
    }
  }
  for (int k = 0; k < begun; ++k) {
    const auto call = [&] {
      if (refusal && k == begun - 1) std::rethrow_exception(refusal);
      expect_saved(attempts.at(k), saves.at(k).wait(), accesses.at(k));
    };
    actor.finish(attempts.at(k), call, true);
  }
}

}  // namespace tarn::faults
