// Whether a named step is to be skipped, and what its name belongs to once it is saved. It is run
// or skipped only on proof: see docs/internals/named-steps.md.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "caller/loops/program.hpp"
#include "store/client/steps.hpp"

namespace tarn::library {

// Each has its own names for steps.
enum class Language : std::uint8_t { kCpp, kPython };
inline std::string recorded_name(const std::string& step, Language language) {
  return language == Language::kPython ? std::string(blocks::kPythonsPrefix) + step : step;
}

// One try at a named step. All members throw if it can be neither skipped nor run.
class NamedTry {
 public:
  NamedTry(loops::Program& program, const std::string& name, Language language = Language::kCpp);

  // As it is recorded.
  const std::string& name() const { return name_; }
  bool is_skipped() const { return plan_ == Plan::kSkip; }
  // Its mark was removed, so it may write arrays that hold it already.
  bool is_asked_again() const { return plan_ == Plan::kRunAgain; }
  // Then its new results get a receipt of each of these names. That tells the steps which went on
  // from its old results that the new ones are no later step's.
  std::vector<std::string> redone() const;
  // That of the saved step, if it is still there.
  std::optional<ArrayId> mark() const;
  std::string usual_mark_name() const { return store::kMarksPrefix + given_name_; }
  // Whether it has only a mark, which is all that Python recorded before format 6.
  bool has_bare_mark() const;

  // Once the closure has run. Empty if the step is skipped after all.
  std::optional<store::Naming> naming_for(const std::set<ArrayId>& written) const;
  std::optional<store::Naming> naming_for(const std::vector<store::Placed>& written) const;

 private:
  enum class Plan : std::uint8_t {
    kRun,
    kSkip,
    kRunAgain,
    kRunOnOthers,      // All that it wrote is gone, or restored arrays have taken its place.
    kSeeWhatItWrites,  // Its arrays have had too many names to tell whether others replace them.
  };
  // What has become of the arrays that it wrote.
  struct Survey {
    std::optional<std::string> replaced;  // A name that one has had, and another array has now.
    bool is_any_restored = false;
    bool is_any_in_place = false;  // It is there, and no restored array has its name.
    bool is_any_at_home = false;   // It, or a copy, has the name that it was saved under.
    bool is_undone = false;        // Its mark has Receipts::kUndone.
    bool is_perhaps_undone = false;
    bool lacks_names = false;
    bool is_any_unfinished = false;
  };

  // Empty if the record has changed meanwhile.
  std::optional<Survey> survey();
  void survey_one(ArrayId array, const std::vector<std::string>& names, Survey& found) const;
  // What now has a name that one of them has had.
  enum class Holder : std::uint8_t { kNone, kCopy, kLaterResult, kRestored, kOther };
  Holder holder_of(const std::string& name, ArrayId own, bool is_undone) const;
  blocks::FindReceipts::Reply notes_on_mark() const;
  Plan plan_for(const Survey& found) const;
  bool was_mark_removed() const;
  blocks::NameRecord read_record() const;
  blocks::FindReceipts::Reply find_receipts(const std::vector<store::Placed>& arrays) const;
  blocks::FindReceipts::Reply find_receipts(const std::vector<store::Placed>& arrays,
                                            const std::string& name) const;
  std::optional<store::Naming> idle_naming(store::Naming naming) const;
  // False if the arrays are just those for which the step is known to be saved.
  bool are_new(const std::set<ArrayId>& written) const;

  loops::Program& program_;
  const std::string given_name_;
  const Language language_;
  const std::string name_;
  const std::string what_;
  blocks::NameRecord record_;
  Plan plan_ = Plan::kRun;
};

}  // namespace tarn::library
