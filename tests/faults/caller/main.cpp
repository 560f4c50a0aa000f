// fault-caller: a program on the public library that records what it sent and got back.

#include <CLI/CLI.hpp>

#include <atomic>
#include <csignal>
#include <set>
#include <thread>

#include "faults/caller/modeller.hpp"
#include "faults/caller/operations.hpp"

namespace tarn::faults {
namespace {

using namespace std::chrono_literals;

constexpr int kMixedThreads = 2;
constexpr int kAuditThreads = 16;
constexpr std::uint32_t kMostCallers = kColumns / kMixedThreads;

struct Options {
  std::string role;
  std::filesystem::path folder;
  std::uint32_t number = 0;
  std::uint64_t seed = 1;
  Index bulk_mebibytes = 256;
  Index scale = 1;
};

class Caller {
 public:
  explicit Caller(const Options& options)
      : options_(options),
        recorder_(options.folder, options.role + "-" + std::to_string(options.number)) {}

  // One more thread keeps to elements, so that the load goes on while others wait for locks.
  void mix() {
    std::array<Notebook, kMixedThreads> notebooks;
    for (int k = 0; k < kMixedThreads; ++k)
      notebooks.at(k) = Notebook::create(main_actor_, id_of(k));
    repeat(kMixedThreads + 1, [&](Actor& actor, int thread) {
      thread < kMixedThreads ? draw_operation(actor, notebooks.at(thread))
                             : use_element(actor, tables_.tables[0]);
      std::this_thread::sleep_for(1ms * actor.below(10));
    });
  }

  // Its loops hold up other writers, so it rests between them.
  void serial() {
    repeat(1, [this](Actor& actor, int) {
      run_serial_loops(actor, tables_, tables_.tables.at(actor.below(kQuietTable)));
      std::this_thread::sleep_for(1ms * actor.below(600));
    });
  }

  void model() {
    Modeller modeller(main_actor_, options_.number, options_.scale, options_.role == "forecast");
    repeat(1, [&](Actor& actor, int) { modeller.advance(actor); });
  }

  void inspect() {
    Inspector inspector;
    repeat(1, [&](Actor& actor, int) {
      inspector.read_a_recent_model(actor);
      std::this_thread::sleep_for(1ms * actor.below(300));
    });
  }

  // Keeps one operation waiting on each row, so that a group's every pause shows in the record.
  void probe() {
    repeat(kRows, [this](Actor& actor, int row) {
      add_to_counter(actor, tables_.tables[0], row);
      std::this_thread::sleep_for(20ms);
    });
  }

  // Rewrites a large array as fast as the cluster can save it.
  void load() {
    const Domain domain{options_.bulk_mebibytes << 17};
    const auto bulk = create<Value>("faults/bulk", domain);
    repeat(1, [&](Actor& actor, int) {
      const Value increment = actor.unique();
      Attempt rewrite = actor.plan("bulk forall", {history::add(kBulkCell, increment)});
      actor.perform(rewrite, [&] {
        forall(domain, [=](Index k) { bulk(k) = Value(bulk(k)) + increment * factor(k); });
      });
      if (actor.below(4) == 0) actor.insist("bulk reduce", read_bulk);
    });
  }

  void watch() {
    repeat(1, [this](Actor& actor, int) {
      look_for_receipts(actor);
      std::this_thread::sleep_for(500ms);
    });
  }

  void note_outage() {
    const Instant from = now();
    repeat(1, [](Actor&, int) { std::this_thread::sleep_for(10ms); });
    recorder_.add(Outage{from, now()});
  }

  void audit() {
    const Record record = read_record(options_.folder);
    in_threads(kAuditThreads, [&](Actor& actor, int thread) {
      for (std::size_t k = thread; k < record.attempts.size(); k += kAuditThreads) {
        if (!record.attempts[k].call.empty()) actor.settle(record.attempts[k].call);
      }
    });
    // An exclusive step waits until whatever dead callers left prepared has been resolved.
    main_actor_.insist("audit", [&](Accesses& reads) {
      const auto& [a, b, c, d] = tables_.tables;
      step(exclusive(a.grid, b.grid, c.grid, d.grid, tables_.receipts), [&] {
        for (const Table& table : tables_.tables) {
          std::ranges::copy(read_by_get(table), std::back_inserter(reads));
        }
      });
    });
    for (int name = 0; name < kNames; ++name) {
      main_actor_.insist("audit", [&](Accesses& reads) { read_name(name, reads); });
    }
    main_actor_.insist("audit", [](Accesses& reads) {
      if (!list("faults/bulk").empty()) read_bulk(reads);
    });
    Inspector().read_every_model(main_actor_);
    look_for_receipts(main_actor_);
    recorder_.add(Audited{now()});
  }

  void connect() {
    main_actor_.insist("open", [this](Accesses&) { tables_ = Tables::open(); });
  }

 private:
  using Work = std::function<void(Actor&, int thread)>;

  static void read_bulk(Accesses& reads) {
    const auto bulk = open<Value, 1>("faults/bulk");
    const Value first = bulk(kBody);
    const Index wrong = reduce(bulk.domain(), sum, [=](Index k) -> Index {
      return Value(bulk(k)) == first * factor(k) ? 0 : 1;
    });
    reads.push_back(history::read(kBulkCell, wrong == 0 ? first : kTorn));
  }

  void draw_operation(Actor& actor, const Notebook& notebook) const {
    const Table& table =
        tables_.tables.at(actor.below(30) == 0 ? kQuietTable : actor.below(kQuietTable));
    const Index choice = actor.below(110);
    if (choice < 20) {
      use_element(actor, table);
    } else if (choice < 30) {
      use_name(actor);
    } else if (choice < 60) {
      call_on(actor, tables_, table);
    } else if (choice < 73) {
      take_snapshot(actor, table);
    } else if (choice < 86) {
      run_loop(actor, tables_, table);
    } else if (choice < 88) {
      run_failing_loop(actor, tables_, table);
    } else if (choice < 93) {
      run_step(actor, tables_, table, notebook);
    } else if (choice < 98) {
      run_named_step(actor, tables_, table, notebook);
    } else if (choice < 100) {
      run_overlapped_steps(actor, table, notebook);
    } else if (choice < 104) {
      run_overlapped_steps(actor, tables_.tables[kQuietTable], notebook);
    } else {
      run_lookups(actor, tables_, table, notebook);
    }
  }

  void look_for_receipts(Actor& actor) {
    actor.insist("receipts", [this](Accesses&) {
      const std::vector<Value> receipts = tables_.receipts.get();
      for (const Receipt receipt : receipts) {
        if (receipt != 0 && seen_.insert(receipt).second) recorder_.add(Sighting{receipt, now()});
      }
    });
  }

  // The first few threads have the low IDs that receipts need.
  std::uint32_t id_of(int thread) const {
    return thread < kMixedThreads ? options_.number * kMixedThreads + thread
                                  : thread * kColumns + options_.number;
  }

  void in_threads(int count, const Work& work) {
    std::vector<std::jthread> threads;
    threads.reserve(count);
    for (int thread = 0; thread < count; ++thread) {
      threads.emplace_back([&, thread] {
        Actor actor(recorder_, options_.number, id_of(thread), options_.seed);
        work(actor, thread);
      });
    }
  }

  // Until SIGTERM, which lets each thread finish what it is doing.
  void repeat(int count, const Work& work) {
    in_threads(count, [&](Actor& actor, int thread) {
      for (sigset_t pending; sigpending(&pending), sigismember(&pending, SIGTERM) == 0;) {
        work(actor, thread);
      }
    });
  }

  Options options_;
  Recorder recorder_;
  Actor main_actor_{recorder_, options_.number, id_of(kRows), options_.seed};
  Tables tables_;
  std::set<Receipt> seen_;
};

int run(int argc, char** argv) {
  const std::map<std::string, void (Caller::*)()> roles{
      {"create", nullptr},           {"mix", &Caller::mix},       {"model", &Caller::model},
      {"inspect", &Caller::inspect}, {"probe", &Caller::probe},   {"load", &Caller::load},
      {"watch", &Caller::watch},     {"audit", &Caller::audit},   {"outage", &Caller::note_outage},
      {"serial", &Caller::serial},   {"forecast", &Caller::model}};
  Options options;
  CLI::App app(
      "Use the cluster, and record it. `create` comes first and `audit` last. The others run "
      "together until SIGTERM. Errors are excused while an `outage` runs.");
  app.add_option("role", options.role)->required()->check(CLI::IsMember(roles));
  app.add_option("record", options.folder, "The record's folder")
      ->required()
      ->check(CLI::ExistingDirectory);
  app.add_option("number", options.number, "Different for each caller")
      ->required()
      ->check(CLI::Range(1U, kMostCallers - 1));
  app.add_option("--seed", options.seed);
  app.add_option("--bulk-mib", options.bulk_mebibytes, "The size of the array of `load`");
  app.add_option("--scale", options.scale, "The size of the arrays of `model`, in units of 4 MB");
  CLI11_PARSE(app, argc, argv);

  if (options.role == "create") return Tables::create(), 0;
  sigset_t terminate;
  sigemptyset(&terminate);
  sigaddset(&terminate, SIGTERM);
  if (options.role != "audit") pthread_sigmask(SIG_BLOCK, &terminate, nullptr);
  Caller caller(options);
  caller.connect();
  (caller.*roles.at(options.role))();
  return 0;
}

}  // namespace
}  // namespace tarn::faults

int main(int argc, char** argv) { return tarn::faults::run(argc, argv); }
