// What is recorded of jobs: see docs/internals/named-steps.md. Logs and backups store these types.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "base/wire.hpp"

namespace tarn::catalog {

// Begins the name of a Python step, which is so kept apart from a C++ step of the same job.
inline constexpr std::string_view kPythonsPrefix = "\tpy\t";

// A name, cut before its last slash. One that has none is a job by itself.
struct StepName {
  explicit StepName(std::string_view name);

  std::string job;
  std::string step;  // The rest, with any kPythonsPrefix.
  bool is_alone = false;
};

// The steps that one job has saved, and the arrays that they wrote.
struct Ledger {
  // Why its arrays may not hold just its steps. The values are stored.
  enum class Suspicion : std::uint8_t { kNone, kLoss, kRestore };
  struct Listed {
    ArrayId array{};        // If it is 0, no array matches.
    bool follows = false;   // It stands for whatever has succeeded it: see Ledgers::succeed().
    bool is_alias = false;  // No step wrote under this name, but a rename gave it to the array.
    std::uint64_t age = 0;  // How many steps the job had once it had written the array.
    // The steps from this age up to `age` may have written it, or what it has replaced.
    std::uint64_t first_age = 0;
    // They are skipped only while it exists. A rename passes that on to the new name.
    bool is_needed = false;
    TARN_FIELDS(array, follows, is_alias, age, first_age, is_needed)
  };

  // With the job's age at each. That is 0 for those of earlier releases.
  std::map<std::string, std::uint64_t> steps;
  // Those of earlier releases whose arrays were not in place, with those arrays' names.
  std::map<std::string, std::set<std::string>> stranded;
  std::map<std::string, Listed> arrays;  // By each name that they have had since.
  Suspicion suspicion = Suspicion::kNone;
  // Until then `arrays` are only stand-ins: those that its programs had open, or old marks.
  bool has_written = false;
  bool is_accepted_bare = false;  // It was accepted with no array left, and has not written since.
  bool is_blind = false;          // Release 0.4.0 saved some step, and kept no list of its results.
  TARN_FIELDS(steps, stranded, arrays, suspicion, has_written, is_accepted_bare, is_blind)

  // Whether nothing shows which of its user's arrays hold its steps.
  bool may_rest_on_any() const { return is_blind || (is_accepted_bare && has_written); }
};

using JobKey = std::pair<std::string, std::string>;  // Its user, and its name.
using Jobs = std::map<JobKey, Ledger>;

// All jobs, or a part of them that is small enough to send.
struct JobRecords {
  static constexpr std::uint32_t kSinceFormat = 7;

  Jobs jobs;
  // Arrays that had a loss. They may hold steps that no ledger has, so no named step writes them.
  std::set<ArrayId> unaccounted;
  TARN_FIELDS(jobs, unaccounted)

  void add(JobRecords part);
  // At least one, each of about so many bytes at most.
  std::vector<JobRecords> in_parts(std::size_t bytes) const;
};

// A named step that is to be saved.
struct NamedStep {
  static constexpr std::uint32_t kSinceFormat = 7;

  std::string name;
  std::uint64_t begun = 0;  // From AskStep. A settle since then has ruled it out.
  // Those that it wrote in place, with their likely names. If it is idle, those that it could have.
  std::map<ArrayId, std::string> arrays;
  bool is_idle = false;
  std::set<ArrayId> continued;  // Those that it replaces by formulas of them.
  TARN_FIELDS(name, begun, arrays, is_idle, continued)
};

// The ledgers that come with a restore's arrays, and have those arrays' new IDs.
struct RestoredJobs {
  static constexpr std::uint32_t kSinceFormat = 7;

  JobRecords taken_back;  // They replace the cluster's.
  JobRecords brought;     // For jobs that have none. Any other becomes suspect, unless `is_aside`.
  bool is_aside = false;  // The arrays get other names.
  TARN_FIELDS(taken_back, brought, is_aside)
};

// The word as a shell needs it.
std::string for_shell(std::string_view word);

}  // namespace tarn::catalog
