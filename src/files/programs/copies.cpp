// tarn cp, tarn tag, tarn rm and tarn undelete

#include "caller/library/records.hpp"
#include "files/labels/stored.hpp"
#include "files/programs/commands.hpp"

namespace tarn::files {
namespace {

constexpr const char* kSelected = "An array's name, a prefix that ends in /, or PREFIX/@TAG";

struct Removal {
  std::vector<std::string> names;
  bool is_forced = false;
  bool is_now = false;
};

bool is_kept(const std::string& name) {
  return std::ranges::count(list_deleted(name), name, &Description::name) > 0;
}

void remove_all(const Removal& removal) {
  std::vector<std::string> names;
  for (const std::string& name : removal.names) {
    if (library::is_removable(name) || (removal.is_now && is_kept(name))) {
      names.push_back(name);
    } else if (!removal.is_forced) {
      labels::fail("there is no array \"{}\"; `tarn ls` lists them. Nothing was removed", name);
    }
  }
  for (auto name = names.begin(); name != names.end(); ++name) {
    try {
      labels::remove_with_field(*name, removal.is_now ? tarn::remove_now : tarn::remove);
    } catch (const Error& error) {
      if (name == names.begin()) throw;
      labels::fail("only the arrays before \"{}\" are removed: {}", *name, error.what());
    }
  }
}

}  // namespace

void define_cp(CLI::App& command) {
  const auto names = std::make_shared<std::pair<std::string, std::string>>();
  command.description("Copy arrays from one snapshot. They share blocks until either is written");
  command.add_option("from", names->first, kSelected)->required();
  command.add_option("to", names->second, "The new name or prefix")->required();
  command.callback([names] { tarn::copy(names->first, names->second); });
}

void define_tag(CLI::App& command) {
  const auto names = std::make_shared<std::pair<std::string, std::string>>();
  command.description("Make copies that can never change, which are opened as NAME@TAG");
  command.add_option("from", names->first, kSelected)->required();
  command.add_option("tag", names->second, "A word such as paper-2027")->required();
  command.callback([names] { create_tag(names->first, names->second); });
}

void define_rm(CLI::App& command) {
  const auto given = std::make_shared<Removal>();
  command.description("Remove arrays");
  command.add_option("arrays", given->names, "Their names")->required();
  // It lets a script remove arrays that may not exist. It is off because it would hide a mistyped
  // name. There is no figure to measure, and no journal entry.
  command.add_flag("-f,--force", given->is_forced, "Ignore names that no array has");
  command.add_flag("--now", given->is_now, "Keep nothing under these names for `tarn undelete`");
  command.callback([given] { remove_all(*given); });
}

void define_undelete(CLI::App& command) {
  const auto names = std::make_shared<std::pair<std::string, std::string>>();
  command.description("Bring back what was last removed or replaced under a name");
  command.add_option("name", names->first, kSelected)->required();
  const auto* renames = command.add_option("--as", names->second, "A new name or prefix");
  command.callback([names, renames] {
    undelete(names->first, renames->empty() ? std::nullopt : std::optional(names->second));
  });
}

}  // namespace tarn::files
