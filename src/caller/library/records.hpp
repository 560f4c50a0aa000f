// Arrays by their records in the catalog, for the libraries that are built on this one. An
// operation looks a name up once, and goes by that record from then on.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "store/catalog/premises.hpp"
#include "store/catalog/records.hpp"
#include "tarn/error.hpp"
#include "tarn/extend.hpp"

namespace tarn::store {
struct Unchanged;
}

namespace tarn::library {

using Record = catalog::ArrayInfo;

struct Opened {
  Record record;
  detail::AnyArray handle;
};

Record record_of(const std::string& name);
// Empty if there is no such array that this user may read.
std::optional<Record> find_record(const std::string& name);
// Whether there is such an array. Throws if this user may not remove it.
bool is_removable(const std::string& name);
// Empty if the array is gone, or this user may not read it.
std::optional<std::string> name_now(ArrayId array);
// Tells the catalog, without waiting, that this program is still there. See catalog::Unfinished.
void show_use_of(const std::set<std::string>& pending);
// Whether most of the catalog's nodes answer a ping, which takes a few seconds at most.
bool does_catalog_answer();
Description description_of(const Record& record);
// Throws if the array is in doubt after a loss.
void check_sound(const Record& record);
// Throws unless the array has this type and rank.
void check_kind(std::string_view what, const Record& record, ElementType type, int rank);

// As tarn::create and tarn::open.
Opened create(const std::string& name, ElementType type, const detail::AnyDomain& domain,
              const Attributes& attributes);
// `check` may refuse the array before any handle on it is replaced.
Opened open(const std::string& name, const std::function<void(const Record&)>& check = {});
// The handle that this program has on the array, if any, and the record at that handle's length.
std::optional<Opened> already_open(const Record& record);

// Leaves no handle behind.
Record create_record(const std::string& name, ElementType type, const detail::AnyDomain& domain,
                     const Attributes& attributes);

// A new name under one of the prefixes in store/catalog/hidden_names.hpp. No other name under those
// is accepted.
std::string hidden_name(std::string_view prefix);
// Whether that has given this name, in this program.
bool is_made_up(const std::string& name);
// The claim that nobody has written to these arrays since this call.
using Unwritten = std::shared_ptr<const store::Unchanged>;
Unwritten unwritten_from_now(const std::vector<detail::Slot>& arrays);
// kConflict if somebody has.
Status validate(const Unwritten& claim);
// False also if the cluster can't tell.
bool is_still_true(const Unwritten& claim);

// An array of bytes, whole. These leave no handle behind, and are no part of the caller's step.
void create_bytes(const std::string& name, std::string_view bytes);
std::string read_bytes(const Record& record);

// Changes to an array's attributes, on a condition: see set_attributes().
struct Relabelling {
  AttributeChanges changes;
  Attributes expected;
  std::uint64_t pause = 0;         // The token of the caller's Pause, if it has one.
  bool has_foreign_steps = false;  // As in catalog::Amend, for an extension.
};

// Gives an extension's Relabelling again, for the array as an edit of its attributes has left it.
// It throws Conflict if that edit rules the extension out.
using Redo = std::function<Relabelling(const Record& edited)>;

// Throws Conflict unless the array is still there, under any name, and as long as it was.
void relabel(const Record& record, const Relabelling& relabelling);

// As tarn::extend, on the same condition, with attributes that change at the same moment.
Opened extend(const Record& record, Index count, const detail::Fill& fill,
              const Relabelling& relabelling, const Redo& redo = {});
// Throws if extend() would refuse at once.
void check_extension(const Record& record, Index count);

// Runs what only prepares a write. Nobody can see what that did, so a doubt about it is a plain
// Error: the ID in an OutcomeUnknown must stand for the whole write.
template <class Work>
decltype(auto) preparing(const Work& work) {
  try {
    return work();
  } catch (const OutcomeUnknown& error) {
    const std::string_view text = error.what();
    throw Error(std::string(text.substr(0, text.rfind(". It may still take effect"))) +
                ". That call only prepared this one, which has written nothing");
  }
}

}  // namespace tarn::library
