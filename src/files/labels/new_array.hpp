// Makes arrays with their coordinates, so that others see all of them or nothing.
#pragma once

#include <deque>
#include <functional>

#include "files/labels/stored.hpp"

namespace tarn::labels {

// What has not been published is removed with it.
class NewArrays {
 public:
  // Lets a new array take the place of the one that has this name now, if any does. Throws
  // Conflict if that has grown since this program opened it. If the new ones are made from it, it
  // must still be as they saw it when they are published.
  void replace(const std::string& name, const std::function<bool(const dynamic::Array&)>& is_input);
  // These note what such inputs hold. Run them on the snapshot that the new arrays are made from.
  std::vector<std::function<void()>> notes_of_inputs();

  // `make(hidden_name, attributes)` creates and fills an array. Gives it as it will be once it has
  // `name`. It never throws OutcomeUnknown, since nobody can see what it has done.
  using Make = std::function<void(const std::string&, const Attributes&)>;
  Opened add(const std::string& name, const Field& field, const Make& make);

  // Gives all of them their names. Throws OutcomeUnknown if they may yet take those.
  void publish();

 private:
  struct Draft {
    Draft(std::string name, const Field& field)
        : name(std::move(name)), packed(std::make_shared<std::string>(pack({field}))) {}

    std::string name;
    Packed packed;
    dynamic::PendingName hidden;  // It must go first, as its array names the coordinates.
  };

  struct Input {
    dynamic::Array array;
    library::Record record;
    std::uint64_t checksum = 0;
  };

  // Runs `work` while other programs can't write the inputs. Throws Conflict if one has.
  void if_inputs_are_unchanged(const std::function<void()>& work) const;

  std::deque<Draft> drafts_;
  std::deque<Input> inputs_;
  std::vector<library::Record> replaced_;
};

// Adds one array, and publishes it.
Opened make_array(const std::string& name, const Field& field, const NewArrays::Make& make);

}  // namespace tarn::labels
