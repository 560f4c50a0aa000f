// The jobs' ledgers: one part of the catalog's replicated state. docs/internals/named-steps.md
// gives the rules.
#pragma once

#include <deque>
#include <functional>

#include "base/status.hpp"
#include "store/catalog/jobs.hpp"

namespace tarn::catalog {

class Ledgers {
 public:
  static constexpr std::uint32_t kSinceFormat = 7;
  // For all ledgers, by about what they take of a node's memory.
  static constexpr std::uint64_t kMaxBytes = std::uint64_t{256} << 20;
  // Listed under a name that only steps which a restore has taken back wrote. No array that may
  // hold those can come back under it, but one may be created.
  static constexpr ArrayId kVacant{UINT64_MAX};

  using Named = std::map<std::string, ArrayId>;
  // The cluster's arrays.
  struct Present {
    std::function<ArrayId(const std::string&)> named;  // It gives 0 for an unused name.
    std::function<bool(ArrayId)> exists;
  };

  // Until the steps of earlier releases are in, nothing else may be asked, and losses don't count.
  bool is_ready() const { return is_ready_; }
  void take_in(JobRecords old, bool is_last);

  // Succeeds if the step may be saved, and gives kExists if it is to be skipped. `before` are the
  // arrays that it writes or replaces.
  Status check(const std::string& user, const NamedStep& step, const Named& before,
               const Present& present) const;
  // It must have passed check(). `arrays` are as NamedStep's.
  void save(const std::string& user, const NamedStep& step, const Named& arrays);
  // Steps that are jobs by themselves can't share a ledger. So if one replaces an array by a
  // formula of it, that counts for the others as a write in place.
  void succeed(ArrayId old, ArrayId successor);

  // kExists if a step of this name is saved. Otherwise it rules out those that have begun, by
  // giving the name a new token. A count could repeat after the catalog has gone back.
  Status settle(const std::string& user, const std::string& name, std::uint64_t token);
  std::uint64_t token_of(const std::string& user, const std::string& name) const;

  // These take the user's job of this name, or all whose names start with it. kNotFound.
  Status forget(const JobKey& key, bool is_prefix);
  // Gives the arrays that those jobs then list.
  Result<std::set<ArrayId>> accept(const JobKey& key, bool is_prefix, const Present& present);

  // The user's jobs no longer need the array that has this name.
  void release(const std::string& user, const std::string& name, ArrayId array);

  // `arrays` have just got their names, and belong to `owners`.
  void restore(RestoredJobs restored, const Named& arrays, const std::set<std::string>& owners);
  // The operator gets everybody's.
  JobRecords records(const std::string& user) const;

  void note_name_given(const std::string& name);
  void note_creation(const std::string& name);
  void note_rename(ArrayId array, const std::string& from, const std::string& to);
  void note_removal(ArrayId array);
  void note_heir(ArrayId array, ArrayId heir) {
    if (unaccounted_.contains(array)) unaccounted_.insert(heir);
  }
  void note_loss(const std::set<ArrayId>& arrays);
  const std::set<ArrayId>& unaccounted() const { return unaccounted_; }
  void account_for(ArrayId array) { unaccounted_.erase(array); }

  TARN_FIELDS(is_ready_, jobs_, users_, unaccounted_, origins_, latest_, listers_)

 private:
  struct User {
    std::uint64_t bytes = 0;
    std::map<std::string, std::uint64_t> tokens;
    std::uint64_t usual_token = 0;  // Of all other names.
    bool has_forgotten = false;
    TARN_FIELDS(bytes, tokens, usual_token, has_forgotten)
  };
  // What a check of a large job found, so that the next need not look at all its arrays.
  struct Checked {
    std::uint64_t names_given = 0;
    ArrayId alive{};
  };
  using Missing = std::multimap<std::uint64_t, std::string>;  // Names, by their ages.

  Status check_arrays(const JobKey& key, const Ledger& ledger, const Present& present) const;
  Status check_skip(const JobKey& key, const Ledger& ledger, std::uint64_t age,
                    const Present& present) const;
  Status check_room(const std::string& user) const;
  ArrayId resolved(const Ledger::Listed& listed) const;
  ArrayId origin_of(ArrayId array) const;
  std::set<JobKey> listers_of(ArrayId array) const;
  void list(const JobKey& key, const std::string& name, Ledger::Listed listed);
  std::vector<JobKey> selected(const JobKey& key, bool is_prefix) const;
  Ledger take(const JobKey& key);
  void put(const JobKey& key, Ledger ledger);

  bool is_ready_ = false;
  Jobs jobs_;
  std::map<std::string, User> users_;
  std::set<ArrayId> unaccounted_;
  std::map<ArrayId, ArrayId> origins_;  // Of each array that has succeeded others, the first.
  std::map<ArrayId, ArrayId> latest_;   // The reverse.
  std::map<ArrayId, std::set<JobKey>> listers_;  // By Listed::array.

  // These are not stored, and change no answer.
  std::deque<std::string> last_names_given_;
  std::uint64_t names_given_ = 0;
  mutable std::map<JobKey, Checked> checked_;
  mutable std::map<JobKey, Missing> missing_;  // Of large jobs. Some may have been written since.
};

}  // namespace tarn::catalog
