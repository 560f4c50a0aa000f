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

inline std::string_view without_language(std::string_view step) {
  return step.substr(step.starts_with(kPythonsPrefix) ? kPythonsPrefix.size() : 0);
}

// A name, cut before its last slash. One that has none is a job by itself.
struct StepName {
  explicit StepName(std::string_view name);

  std::string job;
  std::string step;  // The rest, with any kPythonsPrefix.
  bool is_alone = false;

  // The name as its program gave it.
  std::string given() const { return job + std::string(without_language(step)); }
  std::string step_in_other_language() const;
};

// Who made an edit. Each process draws a number, which is none of these.
enum class Program : std::uint64_t { kUnknown, kTheJob, kAnother };
inline Program program_numbered(std::uint64_t drawn) { return Program{drawn | 4U}; }

// The names that a program has just removed or replaced, without having opened their arrays. Each
// says whether there was one.
using Cleared = std::map<std::string, bool>;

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
    struct Later {
      static constexpr std::uint32_t kSinceFormat = 8;
      ArrayId first{};          // That had the name just before the job first wrote under it.
      Program left_by{};        // Who took the name from the array.
      bool is_vouched = false;  // This job may write it, though it is unaccounted.
      bool is_state = false;    // A step has gone on from the values that an earlier one left.
      bool is_tidied = false;   // A run of the job may have removed it as its scratch array.
      TARN_FIELDS(first, left_by, is_vouched, is_state, is_tidied)
    } later;
    TARN_FIELDS(array, follows, is_alias, age, first_age, is_needed, later)

    // Whether the job has finished with the name. `exists` is said of the array.
    bool is_given_up(bool exists) const {
      return later.left_by == Program::kTheJob ||
             (later.left_by == Program::kUnknown && !is_needed && !exists && array != kVacant);
    }
  };
  // Listed under a name that only steps which a restore has taken back wrote, or that an array lost
  // while its step ran. No array that may hold other steps can come back under it, but one may be
  // created, which is then `first`.
  static constexpr ArrayId kVacant{UINT64_MAX};

  static constexpr const char* kAnyOldArray = "";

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
  struct Later {
    static constexpr std::uint32_t kSinceFormat = 8;
    // What each step that wrote nothing read, by name, unless `arrays` had it then. A step of
    // format 7 has just kAnyOldArray.
    std::map<std::string, std::map<std::string, ArrayId>> inputs;
    std::set<ArrayId> parted;     // They hold steps that a restore has taken back.
    std::uint64_t forgotten = 0;  // So many steps have left, and their ages aren't used again.
    Program runner{};             // That saved the last step.
    bool opens_first = false;     // Each step wrote some array that was open before it began.
    // The steps that a restore took back, in order and between newlines. No other can be saved
    // before one of them, and the program that had saved the last must begin with the first.
    std::string undone;
    Program outrun{};
    TARN_FIELDS(inputs, parted, forgotten, runner, opens_first, undone, outrun)
  } later;
  TARN_FIELDS(steps, stranded, arrays, suspicion, has_written, is_accepted_bare, is_blind, later)

  // Whether nothing shows which of its user's arrays hold its steps.
  bool may_rest_on_any() const { return is_blind || (is_accepted_bare && has_written); }
  // For one of format 7, which didn't say which steps wrote nothing, or what those read.
  void mark_old_idle_steps();
  bool has_old_idle_steps() const;
};

using JobKey = std::pair<std::string, std::string>;  // Its user, and its name.
using Jobs = std::map<JobKey, Ledger>;

// All jobs, or a part of them that is small enough to send.
struct JobRecords {
  static constexpr std::uint32_t kSinceFormat = 7;

  Jobs jobs;
  // They may hold steps that no ledger has, after a loss or an import, so no named step writes
  // them.
  std::set<ArrayId> unaccounted;
  struct Later {
    static constexpr std::uint32_t kSinceFormat = 8;
    std::set<ArrayId> stepped;         // They hold named steps, though no job may list them.
    std::set<std::string> forgetters;  // The users who have ever forgotten a job.
    TARN_FIELDS(stepped, forgetters)
  } later;
  TARN_FIELDS(jobs, unaccounted, later)

  void add(JobRecords part);
  // At least one, each of about so many bytes at most.
  std::vector<JobRecords> in_parts(std::size_t bytes) const;
};

// A named step that is to be saved.
struct NamedStep {
  static constexpr std::uint32_t kSinceFormat = 7;

  std::string name;
  std::uint64_t begun = 0;  // From AskStep. See rulings.hpp.
  // Those that it wrote in place, with their likely names. If it is idle, those that it could have.
  std::map<ArrayId, std::string> arrays;
  bool is_idle = false;
  std::set<ArrayId> continued;  // Those that it replaces by formulas of them.
  struct Later {
    static constexpr std::uint32_t kSinceFormat = 8;
    std::set<ArrayId> read;    // If it is idle.
    bool opens_first = false;  // One of those that it wrote was open before it began.
    // Those that it has written before it read them, or that were overwritten whole since the last.
    std::set<ArrayId> renewed;
    TARN_FIELDS(read, opens_first, renewed)
  } later;
  TARN_FIELDS(name, begun, arrays, is_idle, continued, later)
};

// The ledgers that come with a restore's arrays, and have those arrays' new IDs.
struct RestoredJobs {
  static constexpr std::uint32_t kSinceFormat = 7;

  JobRecords taken_back;  // They replace the cluster's.
  JobRecords brought;     // For jobs that have none. Any other becomes suspect, unless `is_aside`.
  bool is_aside = false;  // The arrays get other names.
  TARN_FIELDS(taken_back, brought, is_aside)
};

// What releases up to 0.5.0 knew of their arrays, besides the records of steps.
struct Past {
  std::map<ArrayId, std::vector<std::string>> names;  // That each had before, the oldest first.
  std::map<ArrayId, ArrayId> successors;              // Of those that Python's steps replaced.
  std::set<ArrayId> noted;  // They have a receipt of no recorded step, such as a restore's note.
};

// The word as a shell needs it.
std::string for_shell(std::string_view word);

}  // namespace tarn::catalog
