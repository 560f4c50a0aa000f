// tarn share

#include "cli/commands.hpp"
#include "cli/store_connection.hpp"
#include "store/catalog/hidden_names.hpp"
#include "store/catalog/limits.hpp"
#include "store/catalog/roster.hpp"

namespace tarn::cli {
namespace {

struct ShareOptions {
  os::Path cluster_file;
  std::string array;
  std::vector<std::string> users;
  bool everybody = false;
  bool write = false;
  bool stop = false;
};

void print_shares(const catalog::ArrayInfo& array) {
  fmt::print("{} belongs to {}{}\n", array.name, catalog::name_of_user(array.owner),
             array.shares.empty() ? ", and is private" : "");
  for (const auto& [user, right] : array.shares) {
    fmt::print("  {} may {}\n", user == kEverybody ? "everybody" : user,
               right == Right::write ? "read and write" : "read");
  }
}

// An array's own name may end with a slash. Another user's never hides the asker's prefix, and a
// stop covers both.
Result<bool> is_prefix(StoreConnection& store, const ShareOptions& options) {
  if (!options.array.ends_with('/') || options.stop) return options.array.ends_with('/');
  const auto array = store.ask<catalog::ArrayInfo>(&store::Client::open, options.array);
  if (array.ok()) return array->owner != store.connection().user();
  if (array.code() == Code::kNotFound || array.code() == Code::kDenied) return true;
  return array.status();
}

Status print_shares_under(StoreConnection& store, const std::string& prefix) {
  auto arrays = store.ask<std::vector<catalog::ArrayInfo>>(&store::Client::list, prefix);
  if (!arrays.ok()) return arrays.status();
  std::erase_if(*arrays, [&](const catalog::ArrayInfo& array) {
    return catalog::is_hidden(array.name) || array.owner != store.connection().user();
  });
  std::ranges::for_each(*arrays, print_shares);
  return arrays->empty() ? catalog::no_array_under(prefix) : Status{};
}

Status print_shares_of(StoreConnection& store, const std::string& name) {
  const auto array = store.ask<catalog::ArrayInfo>(&store::Client::open, name);
  if (array.ok()) print_shares(*array);
  return array.status();
}

Status share(ShareOptions options) {
  if (options.everybody) options.users.emplace_back(kEverybody);
  if (options.users.empty() && (options.write || options.stop)) {
    return fault(Code::kInvalid, "name some users, or give --everybody. Nothing changed");
  }
  const auto store = StoreConnection::open(options.cluster_file);
  if (!store.ok()) return store.status();
  for (const std::string& user : options.users) {
    if (user == kEverybody) continue;
    if (Status known = catalog::check_user_exists((*store)->map(), user); !known.ok())
      return fault(known.code, "{}. Nothing changed", known.message);
  }
  const Result<bool> many = is_prefix(**store, options);
  if (!many.ok()) return many.status();
  const auto print = *many ? print_shares_under : print_shares_of;
  if (options.users.empty()) return print(**store, options.array);
  const Right given = options.write ? Right::write : Right::read;
  const catalog::Share change{options.array,
                              options.users.front(),
                              options.stop ? Right::none : given,
                              {{options.users.begin() + 1, options.users.end()}, *many}};
  const auto changed = (*store)->ask(&store::Client::change_shares, change);
  if (!changed.ok()) return changed.status();
  const Status shown = print(**store, options.array);
  return shown.ok() ? shown : reworded(shown, "the change is saved, but {}", shown.message);
}

}  // namespace

Action define_share(CLI::App& command) {
  const auto options = std::make_shared<ShareOptions>();
  add_cluster_options(command, options->cluster_file);
  command
      .add_option("array", options->array,
                  "An array's name, or PREFIX/ for all of yours under that")
      ->required();
  command.add_option("users", options->users, "Who may read it. With none, show who may");
  command.add_flag("--everybody", options->everybody, "All users, present and future");
  auto* write = command.add_flag("--write", options->write, "Let them write it too");
  command.add_flag("--stop", options->stop, "Take their right away")->excludes(write);
  return [options] { return share(*options); };
}

}  // namespace tarn::cli
