// The jobs' ledgers: one part of the catalog's replicated state. docs/internals/named-steps.md
// gives the rules.
#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "store/catalog/rulings.hpp"

namespace tarn::catalog {

class Ledgers {
 public:
  static constexpr std::uint32_t kSinceFormat = 7;
  // For all ledgers, by about what they take of a node's memory.
  static constexpr std::uint64_t kMaxBytes = std::uint64_t{256} << 20;

  using Named = std::map<std::string, ArrayId>;
  // The array that has some name, as a job's user sees it. Its ID is 0 if there is none.
  struct Holder {
    ArrayId array{};
    bool is_anothers = false;
    bool is_readable = true;
    Program named_by{};
  };
  // The cluster's arrays.
  struct Present {
    std::function<Holder(const std::string& user, const std::string& name)> named;
    std::function<bool(ArrayId)> exists;
  };
  // What a step has done with arrays.
  struct Uses {
    Named before;  // Those that it writes or replaces.
    Named after;   // Those that it leaves. If it is idle, those that it could have written.
    Named read;    // If it is idle.
    Named opened;  // The other names under which its program opened those that it writes.
    Program program{};
  };

  // Until the steps of earlier releases are in, nothing else may be asked, and losses don't count.
  bool is_ready() const { return is_ready_; }
  void take_in(JobRecords old, bool is_last);
  // Entries of format 7 must be replayed as they were first applied, since groups have acted on
  // their outcomes. So the rules that came later, and all that only they record, wait for this.
  bool is_strict() const { return later_.is_strict; }
  void become_strict(const Named& arrays);

  // These are in ledgers.cpp.

  // Succeeds if the step may be saved, and gives kExists if it is to be skipped.
  Status check(const std::string& user, const NamedStep& step, const Uses& uses,
               const Present& present) const;
  // Refuses to skip a step whose program has these arrays open, if they show it to be for others.
  Status check_open(const std::string& user, const std::string& step,
                    const std::set<ArrayId>& open) const;
  // Likewise, if its program has reset these, and so lost what it wrote.
  Status check_reset(const std::string& user, const std::string& step, const Named& reset,
                     const Present& present) const;
  // It must have passed check().
  void save(const std::string& user, const NamedStep& step, const Uses& uses);
  // A step has replaced an array by a formula of it. That counts as a write in place for steps that
  // are jobs by themselves, as they can't share a ledger, and for those that only read it.
  void succeed(ArrayId old, ArrayId successor);
  // kExists if a step of this name is saved. Otherwise it rules out the tries that have begun.
  Status settle(const std::string& user, const std::string& name, std::uint64_t drawn,
                const Present& present);
  std::uint64_t token_of(const std::string& user, const std::string& name) const;

  // The operator gets everybody's.
  JobRecords records(const std::string& user) const;
  const std::set<ArrayId>& unaccounted() const { return unaccounted_; }
  bool is_vouched(const JobKey& key, const std::string& name, ArrayId array) const;
  // Whether named steps have written it, or what it is a copy of.
  bool holds_steps(ArrayId array) const;

  // These are in ledger_changes.cpp.

  // These take the user's job of this name, or all whose names start with it. kNotFound.
  Status forget(const JobKey& key, bool is_prefix, const Present& present);
  // With `only`, it covers just the changes that this program made. Gives the arrays that those
  // jobs then list.
  Result<std::set<ArrayId>> accept(const JobKey& key, bool is_prefix, std::optional<Program> only,
                                   const Cleared& cleared, const Present& present);
  // The user's jobs no longer need the array that has this name.
  void release(const std::string& user, const std::string& name, ArrayId array);
  // `arrays` have just got their names, and belong to `owners`.
  void restore(RestoredJobs restored, const Named& arrays, const std::set<std::string>& owners,
               const Present& present);

  void note_name_given(const std::string& name);
  void note_sharing() { checked_.clear(); }
  void note_creation(ArrayId array, const std::string& name);
  void note_rename(ArrayId array, const std::string& from, const std::string& to, Program by);
  void note_removal(ArrayId array, const std::string& name, Program by);
  // The heir has the array's values.
  void note_heir(ArrayId array, ArrayId heir);
  void note_loss(const std::set<ArrayId>& arrays);
  void note_foreign_steps(ArrayId array) { unaccounted_.insert(array); }
  void account_for(ArrayId array);
  void note_drop(ArrayId array) { unaccounted_.erase(array); }

  TARN_FIELDS(is_ready_, jobs_, users_, unaccounted_, origins_, latest_, listers_, later_)

 private:
  using Listed = Ledger::Listed;
  struct User {
    std::uint64_t bytes = 0;
    // Format 7 had these in place of Rulings.
    std::map<std::string, std::uint64_t> tokens;
    std::uint64_t usual_token = 0;  // Of all other names.
    bool has_forgotten = false;
    TARN_FIELDS(bytes, tokens, usual_token, has_forgotten)
  };
  struct Later {
    static constexpr std::uint32_t kSinceFormat = 8;
    bool is_strict = false;
    std::map<std::string, Rulings> rulings;  // By user.
    std::set<ArrayId> stepped;               // As in JobRecords.
    Named old_arrays;  // What kAnyOldArray stands for: those that came with the old ledgers.
    TARN_FIELDS(is_strict, rulings, stepped, old_arrays)
  };
  // What a check of a large job found, so that the next need not look at all its arrays.
  struct Checked {
    std::uint64_t names_given = 0;
    ArrayId alive{};
  };
  using Missing = std::multimap<std::uint64_t, std::string>;  // Names, by their ages.

  static std::uint64_t item_bytes(const std::string& name);
  static std::uint64_t input_bytes(const std::string& step, const Named& inputs);
  static std::uint64_t ledger_bytes(const JobKey& key, const Ledger& ledger);

  // Whether another array has the name, and concerns the job.
  bool is_replaced(const Listed& listed, const Holder& holder, const Present& present) const;
  bool is_replaced(const Ledger& ledger, const std::string& name, const Listed& input,
                   const Holder& holder) const;
  // The names of those that are.
  std::vector<std::string> replaced_inputs(const std::string& user, const Ledger& ledger,
                                           const Named& inputs, const Present& present) const;
  void note_old_arrays(const Named& arrays);
  Status check_names(const JobKey& key, const Ledger& ledger, const Present& present) const;
  Status check_arrays(const JobKey& key, const Ledger& ledger, const Present& present) const;
  Status check_skip(const JobKey& key, const Ledger& ledger, const StepName& name,
                    const Present& present) const;
  Status check_writes(const JobKey& key, const StepName& name, const Uses& uses,
                      const Present& present) const;
  Status check_room(const std::string& user) const;
  ArrayId resolved(const Listed& listed) const;
  ArrayId origin_of(ArrayId array) const;
  std::set<JobKey> listers_of(ArrayId array) const;
  void list(const JobKey& key, const std::string& name, Listed listed);
  Ledger take(const JobKey& key);
  void put(const JobKey& key, Ledger ledger);

  std::vector<JobKey> selected(const JobKey& key, bool is_prefix) const;
  void accept_arrays(const std::string& user, Ledger& ledger, std::optional<Program> only,
                     const Cleared& cleared, const Present& present) const;
  void take_back(const JobKey& key, Ledger ledger, const Named& arrays, const Present& present);
  // All that may take an array back comes here. `is_hit` is asked of what each job lists.
  using IsHit = std::function<bool(const JobKey&, const std::string& name, const Listed&)>;
  void doubt(Ledger::Suspicion cause, const IsHit& is_hit);

  bool is_ready_ = false;
  Jobs jobs_;
  std::map<std::string, User> users_;
  std::set<ArrayId> unaccounted_;
  std::map<ArrayId, ArrayId> origins_;  // Of each array that has succeeded others, the first.
  std::map<ArrayId, ArrayId> latest_;   // The reverse.
  std::map<ArrayId, std::set<JobKey>> listers_;  // By Listed::array.
  Later later_;

  // These are not stored, and change no answer.
  std::deque<std::string> last_names_given_;
  std::uint64_t names_given_ = 0;
  mutable std::map<JobKey, Checked> checked_;
  mutable std::map<JobKey, Missing> missing_;  // Of large jobs. Some may have been written since.
};

}  // namespace tarn::catalog
