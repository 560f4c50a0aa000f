// Makes arrays with their coordinates, so that others see all of them or nothing.
#pragma once

#include <deque>
#include <functional>

#include "caller/library/publication.hpp"
#include "caller/library/read_set.hpp"
#include "files/labels/stored.hpp"

namespace tarn::labels {

// What has not been published is removed with it.
class NewArrays {
 public:
  // Lets new arrays take the places of any that have these names now. Throws Conflict if one has
  // grown since this program opened it. Gives their records.
  std::vector<library::Record> replace(const std::vector<std::string>& names,
                                       library::ReadSet& reads);

  // `make(hidden_name, attributes)` creates and fills an array. Gives it as it will be once it has
  // `name`. It never throws OutcomeUnknown, since nobody can see what it has done.
  using Make = std::function<void(const std::string&, const Attributes&)>;
  Opened add(const std::string& name, Field field, const Make& make);

  // Gives all of them their names. Throws OutcomeUnknown if they may yet take those.
  void publish(const library::Unwritten& inputs = {}, const catalog::Premises& premises = {});
  // The same, but throws Conflict unless all that was read is unchanged at that moment. If the step
  // has a name, it is saved too.
  void publish(library::ReadSet& reads, const catalog::NamedStep& step = {});

 private:
  void finish(library::Publication publication);

  struct Draft {
    Draft(std::string name, const Field& field)
        : name(std::move(name)), packed(std::make_shared<std::string>(pack({field}))) {}

    std::string name;
    Packed packed;
    dynamic::PendingName hidden;  // It must go first, as its array names the coordinates.
  };

  std::deque<Draft> drafts_;
  std::vector<library::Record> replaced_;
  std::set<std::string> foreign_;  // As in a Publication.
  catalog::Cleared cleared_;       // Likewise.
};

}  // namespace tarn::labels
