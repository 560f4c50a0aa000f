// tarn share

#include "cli/commands.hpp"
#include "cli/store_connection.hpp"
#include "store/catalog/roster.hpp"
#include "store/server/uninformed.hpp"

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

Status warn_of_uninformed_nodes(StoreConnection& store) {
  if (const auto refreshed = store.ask(&store::Client::refresh_map); !refreshed.ok()) {
    return fault(refreshed.code(), "the change is saved, but no node has confirmed it: {}",
                 refreshed.status().message);
  }
  Connection& connection = store.connection();
  const std::string warning = *connection.await<std::string>(
      [&](auto done) { server::describe_uninformed(connection.transport(), store.map(), done); });
  if (!warning.empty()) fmt::print(stderr, "{}\n", warning);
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
  const Right given = options.write ? Right::write : Right::read;
  for (const std::string& user : options.users) {
    const auto shared = (*store)->ask(&store::Client::share, options.array, user,
                                      options.stop ? Right::none : given);
    if (!shared.ok()) return shared.status();
  }
  const auto array = (*store)->ask<catalog::ArrayInfo>(&store::Client::open, options.array);
  if (!array.ok()) return array.status();
  print_shares(*array);
  // Giving the right to read takes away any right to write.
  return options.users.empty() || options.write ? Status{} : warn_of_uninformed_nodes(**store);
}

}  // namespace

Action define_share(CLI::App& command) {
  const auto options = std::make_shared<ShareOptions>();
  add_cluster_options(command, options->cluster_file);
  command.add_option("array", options->array, "The array's name")->required();
  command.add_option("users", options->users, "Who may read it. With none, show who may");
  command.add_flag("--everybody", options->everybody, "All users, present and future");
  auto* write = command.add_flag("--write", options->write, "Let them write it too");
  command.add_flag("--stop", options->stop, "Take their right away")->excludes(write);
  return [options] { return share(*options); };
}

}  // namespace tarn::cli
