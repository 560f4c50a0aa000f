// tarn user key, revoke, quota, class and list

#include <absl/strings/match.h>
#include <unistd.h>

#include <algorithm>

#include "cli/commands.hpp"
#include "cli/local_cluster.hpp"
#include "cli/store_connection.hpp"
#include "cli/survey.hpp"
#include "store/catalog/allowances.hpp"
#include "store/client/cluster.hpp"

namespace tarn::cli {
namespace {

using catalog::ChangeUser;

struct UserOptions {
  os::Path cluster_file;
  std::string user;
  os::Path folder;
  std::string quota;
  std::string program_class;
};

Status apply(StoreConnection& store, const ChangeUser& change) {
  const auto changed = store.ask(&store::Client::change_user, change);
  return changed.ok() ? store.ask(&store::Client::refresh_map).status() : changed.status();
}

// All that can fail is tried first, as issuing a key revokes the user's last.
Status check_can_issue(const config::NodeKey& secret, const UserOptions& options) {
  if (const auto key = config::make_client_key(secret, options.user, 0); !key.ok()) {
    return key.status();
  }
  if (Status made = os::make_folder(options.folder); !made.ok()) return made;
  std::error_code error;
  if (std::filesystem::is_empty(options.folder, error) &&
      ::access(options.folder.c_str(), W_OK) == 0) {
    return {};
  }
  return fault(Code::kExists, "{} is not an empty folder that you can write. No key was issued",
               options.folder.string());
}

Status write_users_files(StoreConnection& store, const config::ClientKey& key,
                         const os::Path& folder) {
  const os::Path file = LocalCluster(folder).config_file();
  config::Cluster cluster = store.file();
  cluster.node_key = config::Cluster{}.node_key;
  cluster.client_key = config::Cluster{}.client_key;
  Status status = config::write_key(file.parent_path() / cluster.client_key, key);
  if (status.ok()) status = config::write_cluster(file, cluster);
  if (!status.ok()) return status;
  fmt::print("Give the folder {} to {} alone, who then sets TARN_CLUSTER to its cluster.toml.\n",
             folder.string(), key.user);
  return {};
}

Status issue_key(StoreConnection& store, const UserOptions& options) {
  if (!store.connection().user().empty()) {
    return fault(Code::kDenied, "only the operator's key can issue keys");
  }
  const auto secret = config::read_node_key(store.file().node_key);
  if (!secret.ok()) return secret.status();
  const bool had_key = store.map().users.contains(options.user);
  if (!had_key && absl::EqualsIgnoreCase(options.user, "operator")) {
    return fault(Code::kInvalid,
                 "the operator is not a user, so no key was issued or revoked. `tarn rekey` "
                 "replaces the operator's key");
  }
  Status status = check_can_issue(*secret, options);
  if (status.ok()) status = apply(store, {ChangeUser::Kind::kIssueKey, options.user});
  if (!status.ok()) return status;
  const std::uint32_t generation = store.map().users.at(options.user).generation;
  // The folder stays empty until then, so that the command can be repeated.
  if (had_key) status = store.ask(&store::Client::confirm_rights, store.map().version).status();
  if (!status.ok()) return reworded(status, "{}, and to get the new key", status.message);
  status = write_users_files(store, *config::make_client_key(*secret, options.user, generation),
                             options.folder);
  if (status.ok() && had_key) fmt::print("The earlier key of {} is revoked.\n", options.user);
  return status;
}

Status revoke_key(StoreConnection& store, const UserOptions& options) {
  if (Status status = apply(store, {ChangeUser::Kind::kRevokeKey, options.user}); !status.ok()) {
    return status;
  }
  const auto confirmed = store.ask(&store::Client::confirm_rights, store.map().version);
  if (!confirmed.ok()) return confirmed.status();
  fmt::print("The key of {} is revoked, and their programs are stopped. Their arrays stay.\n",
             options.user);
  return {};
}

Status set_quota(StoreConnection& store, const UserOptions& options) {
  ChangeUser change{ChangeUser::Kind::kSetQuota, options.user};
  if (options.quota != "none") {
    const auto bytes = config::parse_size(options.quota);
    if (!bytes.ok()) return bytes.status();
    change.quota_bytes = *bytes;
  }
  return apply(store, change);
}

Status set_class(StoreConnection& store, const UserOptions& options) {
  const std::optional<ProgramClass> highest = class_named(options.program_class);
  if (!highest) {
    return fault(Code::kInvalid, "there is no class \"{}\". Choose reserved, normal or background",
                 options.program_class);
  }
  return apply(store, {ChangeUser::Kind::kSetClass, options.user, std::nullopt, {*highest}});
}

Status list_users(StoreConnection& store, const UserOptions& /*options*/) {
  Connection& connection = store.connection();
  auto use = connection.await<catalog::ListUse::Reply>(
      [&](auto done) { store.client().cluster().call(catalog::ListUse{}, done); });
  if (!use.ok()) return use.status();
  catalog::BytesByUser unsaved;
  for (const auto& [node, reply] :
       connection.ask_each(connection.node_ids(), catalog::GetUnsaved{}))
    for (const auto& [user, bytes] : reply.ok() ? *reply : catalog::BytesByUser{})
      unsaved[user] += bytes;
  static constexpr std::string_view kRow = "{:<32} {:<8} {:>12} {:>12} {:>12} {:>12} {:>12}  {}\n";
  fmt::print(kRow, "USER", "KEY", "ARRAYS", "QUOTA", "UNFINISHED", "UNSAVED", "DELETED", "CLASS");
  for (const auto& [name, user] : store.map().users) {
    const auto shown = [is_known = connection.user().empty() || connection.user() == name](
                           std::uint64_t bytes) { return is_known ? format_bytes(bytes) : "-"; };
    const catalog::Use& own = (*use)[name];
    fmt::print(kRow, name, user.revoked ? "revoked" : "valid", shown(own.arrays),
               user.quota_bytes ? format_bytes(*user.quota_bytes) : "none", shown(own.unfinished),
               shown(unsaved[user.number]), shown(own.deleted), class_name(user.granted.highest));
  }
  return {};
}

}  // namespace

Action define_user(CLI::App& command) {
  using Verb = Status (*)(StoreConnection&, const UserOptions&);
  const auto options = std::make_shared<UserOptions>();
  std::map<const CLI::App*, Verb> verbs;
  const auto add = [&](const char* name, const char* summary, Verb verb) {
    CLI::App* parser = command.add_subcommand(name, summary);
    parser->set_version_flag("--version", kVersion);
    add_cluster_options(*parser, options->cluster_file);
    if (verb != list_users) parser->add_option("user", options->user, "Their name")->required();
    verbs[parser] = verb;
    return parser;
  };
  add("key", "Issue a user's key, which revokes any earlier one", issue_key)
      ->add_option("--to", options->folder, "A new folder for the key and a cluster.toml")
      ->type_name("DIR")
      ->required();
  add("revoke", "Revoke a user's key, and stop their programs", revoke_key);
  add("quota", "Limit the total size of a user's arrays", set_quota)
      ->add_option("size", options->quota, "Such as 500G, or none")
      ->required();
  add("class", "Set the highest class that a user's programs may take", set_class)
      ->add_option("class", options->program_class, "reserved, normal or background")
      ->required();
  add("list", "Show the users, their classes, their quotas and what they use", list_users);
  command.require_subcommand(1);
  return [options, verbs, &command] {
    const auto store = StoreConnection::open(options->cluster_file);
    if (!store.ok()) return store.status();
    return verbs.at(command.get_subcommands().front())(**store, *options);
  };
}

}  // namespace tarn::cli
