#include "faults/record/verdict.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace tarn::faults {
namespace {

using history::Operation;
using history::Outcome;

bool meets_outage(const Record& record, const Operation& operation) {
  return std::ranges::any_of(record.outages, [&](const Outage& outage) {
    return operation.began <= outage.to && outage.from <= operation.ended;
  });
}

// Locks last for three seconds without a renewal, and renewals may be up to a second apart.
bool rightly_lost_locks(const Record& record, const Attempt& attempt) {
  constexpr Instant kLongEnough = 2'000'000'000;
  if (attempt.conflict || attempt.operation.outcome != Outcome::kFailed ||
      !attempt.operation.label.starts_with("exclusive") ||
      attempt.error.find("lost its locks") == std::string::npos) {
    return false;
  }
  return std::ranges::any_of(record.silences, [&](const Silence& silence) {
    return silence.caller == attempt.caller && silence.to - silence.from >= kLongEnough &&
           attempt.operation.began <= silence.to && silence.from <= attempt.operation.ended;
  });
}

bool is_within_total_outage(const Record& record, const Operation& operation) {
  return std::ranges::any_of(record.outages, [&](const Outage& outage) {
    return outage.total && outage.from <= operation.began && operation.ended <= outage.to;
  });
}

// A receipt that was seen says "applied by then". One that even the audit did not see says "never",
// if the outcome was unknown: a thread overwrites the receipts of operations that it saw end.
history::History history_of(const Record& record) {
  std::multimap<std::string, history::Settlement> settled;
  for (const Settled& answer : record.settled) settled.emplace(answer.call, answer.settlement);
  std::multimap<Receipt, Instant> seen;
  for (const Sighting& sighting : record.sightings) seen.emplace(sighting.receipt, sighting.at);

  history::History history;
  for (const Attempt& attempt : record.attempts) {
    Operation& operation = history.emplace_back(attempt.operation);
    operation.label += fmt::format(" #{:x}", attempt.number);
    for (auto [it, end] = settled.equal_range(attempt.call); it != end; ++it) {
      operation.settlements.push_back(it->second);
    }
    for (auto [it, end] = seen.equal_range(attempt.number); it != end; ++it) {
      operation.settlements.push_back({it->second, true});
    }
    if (attempt.has_receipt && operation.ended == 0 && operation.settlements.empty()) {
      operation.settlements.push_back({record.audited->at, false});
    }
  }
  return history;
}

std::string fault_in(const Record& record, const Attempt& attempt, const Operation& settled) {
  if (!attempt.wrong.empty()) return attempt.wrong;
  if (!attempt.error.empty() && !is_due_to_outage(record, attempt) &&
      !rightly_lost_locks(record, attempt)) {
    return "an error while every group had a majority, or not for lack of one: " + attempt.error;
  }
  if (settled.outcome == Outcome::kDone && !settled.accesses.empty() &&
      is_within_total_outage(record, settled)) {
    return "an answer while no group had a majority";
  }
  if (!attempt.call.empty() && settled.settlements.empty()) return "a call that was never settled";
  return "";
}

struct Tally {
  int done = 0;
  int conflicts = 0;
  int failed = 0;
  int unknown = 0;
  int orphaned = 0;
  Instant longest = 0;

  void count(const Attempt& attempt) {
    const Operation& operation = attempt.operation;
    if (operation.outcome == Outcome::kDone) {
      ++done;
    } else if (operation.outcome == Outcome::kFailed) {
      ++(attempt.conflict ? conflicts : failed);
    } else {
      ++(operation.ended == 0 ? orphaned : unknown);
    }
  }
};

}  // namespace

bool is_due_to_outage(const Record& record, const Attempt& attempt) {
  constexpr Instant kAftermath = 3'000'000'000;
  const Operation& operation = attempt.operation;
  const auto says = [&](std::string_view words) {
    return attempt.error.find(words) != std::string::npos;
  };
  const bool lacks_majority = operation.outcome == Outcome::kUnknown ||
                              says("needs 2 of its replicas") || says("has no leader") ||
                              says("no replica of group") || says("the network is cut in two");
  return !attempt.conflict && std::ranges::any_of(record.outages, [&](const Outage& outage) {
    return operation.began <= outage.to && outage.from <= operation.ended &&
           operation.ended <= outage.to + kAftermath &&
           (lacks_majority || (outage.disks_full &&
                               (says("full") || says("No space left") || says("File too large"))));
  });
}

std::vector<std::string> find_violations(const Record& record) {
  if (!record.audited) return {"the record does not end with an audit"};
  const history::History history = history_of(record);
  std::vector<std::string> violations;
  if (const auto violation = history::find_violation(history)) violations.push_back(*violation);
  for (std::size_t k = 0; k < history.size(); ++k) {
    const std::string fault = fault_in(record, record.attempts[k], history[k]);
    if (fault.empty()) continue;
    violations.push_back(fmt::format("{}\n  {:.200}", fault, history::describe(history[k])));
    if (const std::string& context = record.attempts[k].context; !context.empty()) {
      violations.back() += "\n  it came at the end of" + context;
    }
  }
  return violations;
}

std::string summarise(const Record& record) {
  std::map<std::string, Tally> tallies;
  for (const Attempt& attempt : record.attempts) {
    const Operation& operation = attempt.operation;
    Tally& tally = tallies[operation.label];
    tally.count(attempt);
    if (operation.ended != 0 && !meets_outage(record, operation)) {
      tally.longest = std::max(tally.longest, operation.ended - operation.began);
    }
  }
  constexpr std::string_view kRow = "{:<22} {:>8} {:>9} {:>7} {:>8} {:>12} {:>10}\n";
  std::string text = fmt::format(kRow, "operation", "done", "conflict", "failed", "unknown",
                                 "caller died", "longest ms");
  for (const auto& [label, tally] : tallies) {
    text += fmt::format(kRow, label, tally.done, tally.conflicts, tally.failed, tally.unknown,
                        tally.orphaned, tally.longest / 1'000'000);
  }
  return text;
}

}  // namespace tarn::faults
