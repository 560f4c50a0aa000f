// tarn cp, tarn tag, tarn rm and tarn undelete

#include "files/labels/stored.hpp"
#include "files/programs/commands.hpp"

namespace tarn::files {
namespace {

constexpr const char* kSelected = "An array's name, a prefix that ends in /, or PREFIX/@TAG";

bool is_kept(const std::string& name) {
  return std::ranges::count(list_deleted(name), name, &Description::name) > 0;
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
  const auto names = std::make_shared<std::vector<std::string>>();
  command.description("Remove arrays");
  command.add_option("arrays", *names, "Their names")->required();
  // It lets a script remove arrays that may not exist. It is off because it would hide a mistyped
  // name. There is no figure to measure, and no journal entry.
  const auto* force = command.add_flag("-f,--force")->description("Ignore names that no array has");
  const auto* now =
      command.add_flag("--now")->description("Keep nothing under these names for `tarn undelete`");
  command.callback([names, force, now] {
    for (const std::string& name : *names) {
      if (force->empty() && !labels::find(name) && (now->empty() || !is_kept(name)))
        labels::fail("there is no array \"{}\"; `tarn ls` lists them. Nothing was removed", name);
    }
    for (const std::string& name : *names) labels::remove_with_field(name, !now->empty());
  });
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
