// tarn share

#include "cli/commands.hpp"
#include "cli/store_connection.hpp"
#include "store/catalog/hidden_names.hpp"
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

// An array may itself have a name that ends with a slash.
Result<std::vector<std::string>> names_in(StoreConnection& store, const std::string& wanted) {
  if (!wanted.ends_with('/') || store.ask<catalog::ArrayInfo>(&store::Client::open, wanted).ok())
    return std::vector{wanted};
  const auto arrays = store.ask<std::vector<catalog::ArrayInfo>>(&store::Client::list, wanted);
  if (!arrays.ok()) return arrays.status();
  const std::string& user = store.connection().user();
  std::vector<std::string> names;
  for (const catalog::ArrayInfo& array : *arrays)
    if (!catalog::is_hidden(array.name) && (user.empty() || array.owner == user))
      names.push_back(array.name);
  if (names.empty()) return fault(Code::kNotFound, "you have no array under \"{}\"", wanted);
  return names;
}

Status share_one(StoreConnection& store, const std::string& name, const ShareOptions& options) {
  const Right given = options.write ? Right::write : Right::read;
  Status unconfirmed;  // The other users' rights are lowered all the same.
  for (const std::string& user : options.users) {
    const auto shared =
        store.ask(&store::Client::share, name, user, options.stop ? Right::none : given);
    if (!shared.ok() && shared.code() != Code::kUnreachable) return shared.status();
    if (!shared.ok()) unconfirmed = shared.status();
  }
  if (!unconfirmed.ok()) return unconfirmed;
  const auto array = store.ask<catalog::ArrayInfo>(&store::Client::open, name);
  if (!array.ok()) return array.status();
  print_shares(*array);
  return {};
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
  const auto names = names_in(**store, options.array);
  if (!names.ok()) return names.status();
  Status failure;  // The other arrays' rights are changed all the same.
  for (const std::string& name : *names)
    if (Status status = share_one(**store, name, options); !status.ok()) failure = status;
  return failure;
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
