#include "node/node.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <spdlog/spdlog.h>
#include <asio/io_context.hpp>
#include <asio/signal_set.hpp>

#include <csignal>
#include <cstring>
#include <thread>

#include "backup/service.hpp"
#include "base/await.hpp"
#include "base/buffer_pool.hpp"
#include "base/os/heap.hpp"
#include "net/config/order.hpp"
#include "net/failure_detector/failure_detector.hpp"
#include "net/sockets.hpp"
#include "node/child.hpp"
#include "node/confinement.hpp"
#include "node/cores.hpp"
#include "node/folder.hpp"
#include "node/health/service.hpp"
#include "node/history_service.hpp"
#include "node/identity.hpp"
#include "node/idle_exit.hpp"
#include "node/members.hpp"
#include "node/metrics.hpp"
#include "node/supervisor.hpp"
#include "node/workers_folder.hpp"
#include "store/server/server.hpp"
#include "store/storage/posix_disk.hpp"

namespace tarn::node {
namespace {

// Enough that a sync of the log never queues behind the blob store's calls.
constexpr unsigned kOffloadThreads = 12;
// A local cluster may have a thousand nodes, which start the rest as they need them.
constexpr unsigned kFirstThreadsOfLocalNode = 1;
constexpr Duration kFolderCheckInterval = std::chrono::milliseconds(500);

// A killed node lets go of its pid file, its folder and its port at slightly different moments.
template <class Function>
auto despite_predecessor(Function acquire) {
  constexpr int kAttempts = 20;
  for (int attempt = 1;; ++attempt) {
    auto result = acquire();
    if (result.ok() || attempt == kAttempts) return result;
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
}

Result<os::Descriptor> claim_pid_file(const os::Path& file) {
  auto opened = os::open(file, O_RDWR | O_CREAT, 0644);
  if (!opened.ok()) return opened;
  if (!os::try_lock(*opened, os::Lock::kExclusive)) {
    return fault(Code::kBusy, "a running node has {} already", file.string());
  }
  if (::ftruncate(opened->get(), 0) != 0) return os::system_fault(errno, "empty the pid file");
  const Status written = os::write_all(*opened, fmt::format("{}\n", ::getpid()));
  if (written.code == Code::kNoSpace) {
    spdlog::warn("{} stays empty, as the disk is full", file.string());  // Its lock still tells.
  } else if (!written.ok()) {
    return written;
  }
  return opened;
}

[[noreturn]] void leave(std::string_view why) {
  spdlog::info("stopping, as {}", why);
  std::_Exit(0);
}

class Node {
 public:
  Node(NodeOptions options, config::Cluster cluster)
      : options_(std::move(options)), cluster_(std::move(cluster)) {}

  Status run() {
    if (options_.own_cores) cores_.keep_among(cluster_.nodes, options_.id, cluster_.threads);
    adopt_orphans(loop_);
    // Before any worker can use up the account's tasks.
    loop_.start_threads(options_.own_cores ? kFirstThreadsOfLocalNode : kOffloadThreads);
    for (const auto step :
         {&Node::check_host, &Node::open_folder, &Node::listen, &Node::watch_folder,
          &Node::watch_use, &Node::start_store, &Node::start_supervisor, &Node::serve_backups,
          &Node::watch_health, &Node::start_metrics}) {
      if (Status status = (this->*step)(); !status.ok()) return status;
    }
    stop_signals_.async_wait([this](std::error_code, int signal) {
      if (signal == SIGINT || !serving_) leave("it was asked to");
      stop_signals_.async_wait([](std::error_code, int) { leave("it was asked to again"); });
      health_->begin_stopping();
      stop_in_order(loop_.now());
    });
    loop_.run();
    return failure_;
  }

 private:
  // Nobody sets it aside if the others are stopping too, and its work then has nowhere to go.
  void stop_in_order(Time began) {
    using namespace std::chrono_literals;
    static constexpr Duration kTimeToHandOver = 2s;
    static constexpr Duration kTimeToSave = 60s;
    supervisor_->ask_for_work([this, began](bool has_work) {
      const Duration waited = loop_.now() - began;
      const bool is_aside = health_->health().is_unfit(options_.id);
      was_set_aside_ = was_set_aside_ || is_aside;
      const bool leads = std::ranges::any_of(server_->host().status(), [](const auto& replica) {
        return replica.role == replication::Role::kLeader;
      });
      const bool is_done =
          waited < kTimeToHandOver ? is_aside && !leads && !has_work : !was_set_aside_ || !has_work;
      if (is_done) leave("it was asked to");
      if (waited >= kTimeToSave) leave("it was asked to, and a step is too long to wait for");
      loop_.after(50ms, [this, began] { stop_in_order(began); });
    });
  }

  Status check_host() {
    if (std::ranges::count(cluster_.nodes, options_.id, &config::Node::id) == 0) {
      return fault(Code::kInvalid, "{} lists no node with the id {}",
                   options_.cluster_file.string(), number(options_.id));
    }
    if (!options_.one_user && is_open_to_workers(os::install_prefix(), options_.folder)) {
      return fault(Code::kDenied,
                   "{} is among the libraries that every worker may read. Move it elsewhere, such "
                   "as under /var/lib",
                   options_.folder.string());
    }
    if (confinement_.ok()) return {};
    if (options_.one_user) {
      spdlog::warn("workers run unconfined, as {}", confinement_.message);
      return {};
    }
    return fault(Code::kDenied,
                 "a shared cluster must confine its workers, but {}. If you are the cluster's "
                 "only user, add --one-user",
                 confinement_.message);
  }

  Status open_folder() {
    auto first = first_map_of(cluster_);
    if (!first.ok()) return first.status();
    first_map_ = std::move(*first);
    if (Status own = check_not_foreign(options_.folder); !own.ok()) return own;
    if (Status made = os::make_folder(options_.folder); !made.ok()) return made;
    auto disk = despite_predecessor(
        [&] { return storage::open_posix_disk(options_.folder / kStoreFolder); });
    if (!disk.ok()) return disk.status();
    disk_ = std::move(*disk);
    auto mark = despite_predecessor(
        [&] { return claim_folder(options_.folder, cluster_.id, options_.id, first_map_); });
    if (!mark.ok()) return mark.status();
    mark_ = std::move(*mark);
    // First, as what workers left may have filled the disk.
    last_leftover_ = clear_workers_folder(options_.folder / kWorkersFolder);
    if (options_.pid_file.empty()) return {};
    auto claimed = claim_pid_file(options_.pid_file);
    if (claimed.ok()) pid_file_ = std::move(*claimed);
    return claimed.status();
  }

  Status watch_folder() {
    net::serve<CheckFolder>(
        *transport_, [this](const net::Caller& caller, CheckFolder, Done<> done) {
          if (!caller.user.empty())
            return done(fault(Code::kDenied, "only the operator's key may ask for this"));
          check_folder([done = std::move(done)] { done(Nothing{}); });
        });
    check_folder_later();
    return {};
  }

  void check_folder_later() {
    loop_.after(kFolderCheckInterval, [this] { check_folder([this] { check_folder_later(); }); });
  }

  // Without its store a node could only serve what is gone, and keep others from its port.
  void check_folder(Task then) {
    const auto tenancy = std::make_shared<Status>();
    loop_.offload([this, tenancy] { *tenancy = disk_->check_tenancy(); },
                  [this, tenancy, then = std::move(then)] {
                    if (tenancy->ok()) return then();
                    failure_ = *tenancy;
                    loop_.stop();
                  });
  }

  Status listen() {
    const auto key = config::read_node_key(cluster_.node_key);
    if (!key.ok()) return key.status();
    if (key->founding != 0) adopted_ = static_cast<replication::FoundingId>(key->founding);
    adoption_ends_shares_ = key->ends_shares;
    std::memcpy(&key_mark_, config::derive(key->secret, "mark", "").data(), sizeof key_mark_);
    auto transport = despite_predecessor(
        [&] { return net::make_node_transport(loop_, cluster_, options_.id, *key); });
    if (!transport.ok()) return transport.status();
    transport_ = std::move(*transport);
    deputy_.emplace(*transport_);
    history_.emplace(*transport_, options_.folder / kHistoryFolder);
    transport_->on_client_closed([this](const net::Caller& client) {
      if (idle_exit_) idle_exit_->note_use();
      history_->client_closed(client);
      supervisor_->client_closed(client);
    });
    net::serve<GetStatus>(*transport_, [this](const net::Caller& caller, GetStatus, auto done) {
      done(status(caller));
    });
    net::serve<GetKnownMap>(
        *transport_, [this](const net::Caller&, GetKnownMap, auto done) { done(server_->map()); });
    return {};
  }

  Status watch_use() {
    if (options_.idle_file.empty()) return {};
    auto file = os::open(options_.idle_file, O_RDWR | O_CREAT);
    if (!file.ok()) return file.status();
    idle_exit_.emplace(
        loop_, std::move(*file), [this] { return transport_->clients() > 0; },
        [this] {
          if (server_) server_->tidy();
        },
        [] { leave("no program uses the cluster"); });
    return {};
  }

  Status start_store() {
    server::ServerOptions settings{.cluster = cluster_.id, .adopted = adopted_};
    for (const config::Node& listed : cluster_.nodes) settings.nodes.push_back(listed.id);
    if (cluster_.memory_bytes != 0) {
      // Each of its peers may lag by this much.
      settings.blobs.lag_bytes = std::min(settings.blobs.lag_bytes, cluster_.memory_bytes / 16);
      settings.blocks.cache_bytes =
          std::min(settings.blocks.cache_bytes, cluster_.memory_bytes / 16);
      // Six replicas, each half over its budget and being checkpointed, then take about a quarter.
      constexpr std::size_t kMemoryPerPatchedElement = 4096;
      settings.blocks.patch_budget =
          std::min(settings.blocks.patch_budget, cluster_.memory_bytes / kMemoryPerPatchedElement);
    }
    if (cluster_.disk_bytes != 0) settings.blobs.max_bytes = cluster_.disk_bytes;
    settings.blobs.is_slow = [this] { return health_ && health_->is_slow_now(); };
    settings.blocks.highest_class = [this](const std::string& user) { return class_of(user); };
    settings.catalog.keep_deleted = std::chrono::seconds(cluster_.keep_deleted_s);
    settings.catalog.repair_after = std::chrono::seconds(cluster_.repair_after_s);
    settings.catalog.adoption_ends_shares = adoption_ends_shares_;
    settings.catalog.key_mark = key_mark_;
    settings.catalog.threads = cluster_.threads;
    settings.catalog.is_faulty = [this](NodeId node) {
      return health_ && health_->is_faulty(node);
    };
    settings.catalog.disk_was_short_lately = [this] {
      return supervisor_ && supervisor_->was_disk_short_lately();
    };
    settings.catalog.workers_files = [this] {
      return supervisor_ ? supervisor_->files() : std::map<std::string, std::uint64_t>{};
    };
    settings.catalog.take_disk_below = [this](ProgramClass higher, const auto& uploaders) {
      return supervisor_ && supervisor_->take_disk_below(higher, uploaders);
    };
    settings.catalog.fetches_runs = std::bind_front(&HistoryService::is_fetching, &*history_);
    settings.catalog.on_map = [this](const catalog::ClusterMap& map) { follow(map); };
    const config::Order order(options_.cluster_file, cluster_.id);
    settings.use_order = [order](auto founding) { return order.use_for(number(founding)).ok(); };
    settings.on_joined = [this, order] { loop_.offload([order] { order.discard(); }, [] {}); };
    server_.emplace(options_.id, *transport_, *disk_, std::move(first_map_), settings);
    check_keys();
    server_->start([this](Result<Nothing> started) {
      serving_ = started.ok();
      failure_ = started.status();
      if (!serving_) return loop_.stop();
      spdlog::info("node {} of Tarn {} serves on port {}", number(options_.id), TARN_VERSION,
                   transport_->port());
    });
    return {};
  }

  // A node that replays its log passes through maps that are older than its cluster.toml.
  void follow(const catalog::ClusterMap& map) {
    std::vector<config::Node> nodes = config::with_listed_addresses(cluster_, nodes_of(map));
    for (const config::Node& listed : cluster_.nodes) {
      if (listed.id > nodes.back().id) nodes.push_back(listed);
    }
    if (options_.own_cores) cores_.keep_among(nodes, options_.id, cluster_.threads);
    transport_->set_nodes(std::move(nodes));
    history_->follow(options_.id, map.catalog, catalog::holders_of(map, kCatalogGroup));
    check_keys();
    if (!supervisor_) return;
    supervisor_->keys_changed();
    supervisor_->set_cluster_size(map.members.size());
  }

  void check_keys() {
    transport_->set_key_check([this](const std::string& user, std::uint32_t generation) {
      return server_->check_key(user, generation);
    });
  }

  Status start_supervisor() {
    const os::Path folder = options_.folder / kWorkersFolder;
    if (Status made = os::make_folder(folder); !made.ok()) return made;
    std::vector<os::Path> hidden{options_.folder, cluster_.node_key, cluster_.client_key,
                                 options_.cluster_file.parent_path() / "."};
    if (options_.own_cores) hidden.emplace_back(".");  // The cluster's folder, by any name.
    const WorkerOptions options{.threads = cluster_.threads,
                                .memory_bytes = cluster_.memory_bytes,
                                .disk_bytes = cluster_.disk_bytes,
                                .one_user = options_.one_user,
                                .prefix = os::install_prefix(),
                                .readable = options_.readable,
                                .hidden = std::move(hidden),
                                .user_reads = options_.user_reads,
                                .user_writes = options_.user_writes};
    supervisor_.emplace(
        loop_, *transport_, options_.id, folder, last_leftover_, options,
        [this](const std::string& user) { return key_of(user); },
        [this](const std::string& user) { return class_of(user); }, server_->allowances());
    supervisor_->time_writes_with(disk_->stopwatch());
    supervisor_->set_cluster_size(cluster_.nodes.size());
    return {};
  }

  std::optional<std::uint32_t> key_of(const std::string& user) const {
    const auto& users = server_->map().users;
    const auto found = users.find(user);
    if (found == users.end()) return 0;
    return found->second.revoked ? std::nullopt : std::optional(found->second.generation);
  }

  ProgramClass class_of(const std::string& user) const {
    return catalog::highest_class(server_->map(), user);
  }

  Status serve_backups() {
    backups_.emplace(
        options_.id, *transport_,
        backup::ServiceOptions{
            .memory_bytes = cluster_.memory_bytes,
            .founding = [this] { return number(server_->host().founding()); },
            .is_adopted = adopted_.has_value(),
            .must_give_way =
                [this] { return supervisor_->has_heavy_load(ProgramClass::kReserved); },
            .is_exposed = std::bind_front(is_open_to_workers, os::install_prefix())});
    return {};
  }

  Status watch_health() {
    health_.emplace(options_.id, *transport_, *server_, *disk_, health::device_of(options_.folder),
                    cluster_.threads, [this] {
                      std::vector<pid_t> processes = supervisor_->processes();
                      processes.push_back(::getpid());
                      return processes;
                    });
    return {};
  }

  Status start_metrics() {
    if (options_.metrics.empty()) return {};
    return serve_metrics(
        options_.metrics,
        [this] { return await<NodeStatus>(loop_, [this](const auto& done) { done(status({})); }); },
        [this] {
          return *await<catalog::ClusterMap>(loop_,
                                             [this](const auto& done) { done(server_->map()); });
        });
  }

  Result<NodeStatus> status(const net::Caller& caller) {
    if (!serving_) return fault(Code::kBusy, "it is still reading its disk");
    const auto uptime = std::chrono::duration_cast<std::chrono::seconds>(loop_.now() - started_);
    return NodeStatus{.pid = ::getpid(),
                      .uptime_s = static_cast<std::uint32_t>(uptime.count()),
                      .threads = cluster_.threads,
                      .confines_workers = confinement_.ok(),
                      .workers = supervisor_->status(caller),
                      .store = server_->status(),
                      .processor_seconds = os::processor_seconds(::getpid()),
                      .unreachable = transport_->unreachable(),
                      .cut_off = transport_->is_cut_off(),
                      .measurements = health_->measurements(),
                      .health = health_->health(),
                      .sent = transport_->sent(),
                      .worker_trouble = supervisor_->trouble(caller)};
  }

  NodeOptions options_;
  config::Cluster cluster_;
  CoreShare cores_;
  std::optional<replication::FoundingId> adopted_;
  bool adoption_ends_shares_ = false;
  std::uint64_t key_mark_ = 0;
  Status confinement_ = check_confinement();
  catalog::ClusterMap first_map_;
  os::Descriptor pid_file_;
  os::Descriptor mark_;
  std::uint64_t last_leftover_ = 0;
  std::unique_ptr<storage::RealDisk> disk_;
  net::EventLoop loop_{kOffloadThreads, cluster_.threads};
  Time started_ = loop_.now();
  asio::signal_set stop_signals_{loop_.context(), SIGTERM, SIGINT};
  std::unique_ptr<net::NodeTransport> transport_;
  std::optional<failure_detector::Deputy> deputy_;
  std::optional<HistoryService> history_;
  std::optional<IdleExit> idle_exit_;
  std::optional<server::Server> server_;
  std::optional<Supervisor> supervisor_;
  std::optional<backup::Service> backups_;
  std::optional<health::Service> health_;
  bool serving_ = false;
  bool was_set_aside_ = false;  // Since it began to stop.
  Status failure_;
};

}  // namespace

Status run_node(const NodeOptions& options) {
  auto cluster = config::read_cluster(options.cluster_file);
  if (!cluster.ok()) return cluster.status();
  cluster->threads = options.threads.value_or(cluster->threads);
  cluster->memory_bytes = options.memory_bytes.value_or(cluster->memory_bytes);
  cluster->disk_bytes = options.disk_bytes.value_or(cluster->disk_bytes);
  os::allow_many_files();
  fit_buffer_pool(cluster->memory_bytes);
  os::fit_heap(cluster->memory_bytes, cluster->threads);
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);  // A limit on file sizes then reads as a full disk.
  // Never destroyed, as threads may still be at work for it while the process ends.
  static Node* node = nullptr;
  node = new Node(options, std::move(*cluster));
  return node->run();
}

}  // namespace tarn::node
