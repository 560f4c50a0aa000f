// Many nodes write blobs to one disk, as they do when a loop commits. In each round every node
// makes its blobs durable, and deletes those of the round before last. Meanwhile a stand-in for the
// Raft log times small syncs.
#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <barrier>
#include <filesystem>
#include <random>
#include <thread>

#include "net/event_loop.hpp"
#include "store/storage/blob_store.hpp"
#include "store/storage/posix_disk.hpp"

namespace tarn::storage {
namespace {

using Clock = std::chrono::steady_clock;

struct Settings {
  std::string folder;
  std::string layout = "store";
  bool buffered = false;
  int nodes = 16;
  std::uint64_t rounds = 8;
  std::uint64_t blobs = 188;
  std::size_t blob_bytes = std::size_t{512} << 10;
};

void require(const Status& status) {
  if (status.ok()) return;
  fmt::print(stderr, "{}\n", status.message);
  std::_Exit(1);
}

template <class T>
T require(Result<T> result) {
  require(result.status());
  return std::move(*result);
}

double seconds_since(Clock::time_point start) {
  return std::chrono::duration<double>(Clock::now() - start).count();
}

double cpu_seconds() {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  return static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
         static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

// One node's way of keeping blobs.
class Layout {
 public:
  virtual ~Layout() = default;
  virtual void write(std::uint64_t round, const std::vector<Blob>& blobs) = 0;
  virtual void erase(std::uint64_t round, std::uint64_t count) = 0;
};

// A Disk whose files may be made to go through the page cache.
class BenchDisk final : public Disk {
 public:
  BenchDisk(const std::string& folder, bool buffered)
      : disk_(require(open_posix_disk(folder))), buffered_(buffered) {}

  std::string path() const override { return disk_->path(); }
  Result<std::vector<std::string>> list(const std::string& prefix) override {
    return disk_->list(prefix);
  }
  Result<std::shared_ptr<File>> open(const std::string& name, OpenOptions options) override {
    return disk_->open(name, {options.create, options.direct && !buffered_, options.traffic});
  }
  Status rename(const std::string& from, const std::string& to) override {
    return disk_->rename(from, to);
  }
  Status remove(const std::string& name) override { return disk_->remove(name); }
  Result<std::uint64_t> free_bytes() override { return disk_->free_bytes(); }

 private:
  std::unique_ptr<Disk> disk_;
  bool buffered_;
};

class StoreLayout final : public Layout {
 public:
  StoreLayout(const std::string& folder, bool buffered)
      : disk_(folder, buffered), loop_(std::make_unique<net::EventLoop>(8)), store_(*loop_, disk_) {
    require(store_.open());
  }
  ~StoreLayout() override { loop_.reset(); }

  void write(std::uint64_t round, const std::vector<Blob>& blobs) override {
    std::size_t left = blobs.size();
    for (std::uint64_t i = 0; i < blobs.size(); ++i) {
      store_.put(key(round, i), blobs[i], [&](const Result<Nothing>& stored) {
        require(stored.status());
        if (--left == 0) loop_->stop();
      });
    }
    loop_->run();
  }

  void read(std::uint64_t round, std::uint64_t count) {
    std::uint64_t left = count;
    for (std::uint64_t i = 0; i < count; ++i) {
      store_.get(key(round, i), [&](const Result<Blob>& blob) {
        require(blob.status());
        if (--left == 0) loop_->stop();
      });
    }
    loop_->run();
  }

  void erase(std::uint64_t round, std::uint64_t count) override {
    for (std::uint64_t i = 0; i < count; ++i) store_.erase(key(round, i));
  }

 private:
  static BlobKey key(std::uint64_t round, std::uint64_t i) { return {{}, {{1, round}, i}}; }

  BenchDisk disk_;
  std::unique_ptr<net::EventLoop> loop_;
  BlobStore store_;
};

// The alternative, at its best: all of a round's files are written before any is synced.
class FilesLayout final : public Layout {
 public:
  FilesLayout(std::string folder, bool buffered) : folder_(std::move(folder)), buffered_(buffered) {
    std::filesystem::create_directories(folder_);
  }

  void write(std::uint64_t round, const std::vector<Blob>& blobs) override {
    std::vector<int> files;
    for (std::uint64_t i = 0; i < blobs.size(); ++i) {
      const int flags = O_WRONLY | O_CREAT | (buffered_ ? 0 : O_DIRECT);
      files.push_back(::open(name(round, i).c_str(), flags, 0600));
      TARN_CHECK(blobs[i].intact());
      const Buffer& bytes = blobs[i].bytes;
      if (!buffered_) std::ranges::copy(bytes.bytes(), staging_.data());
      TARN_CHECK(::write(files.back(), buffered_ ? bytes.data() : staging_.data(),
                         buffered_ ? bytes.size() : round_up_to_page(bytes.size())) > 0);
    }
    files.push_back(::open(folder_.c_str(), O_RDONLY));
    for (const int file : files) TARN_CHECK(::fdatasync(file) == 0 && ::close(file) == 0);
  }

  void erase(std::uint64_t round, std::uint64_t count) override {
    for (std::uint64_t i = 0; i < count; ++i) std::filesystem::remove(name(round, i));
  }

 private:
  std::string name(std::uint64_t round, std::uint64_t i) const {
    return fmt::format("{}/{}.{}", folder_, round, i);
  }

  std::string folder_;
  bool buffered_;
  MutableBuffer staging_{kMaxBlobBytes, kPageSize};
};

// Sizes are within 40% of the mean.
std::vector<Blob> make_blobs(const Settings& settings) {
  std::mt19937_64 random(1);
  std::vector<Blob> blobs;
  for (std::uint64_t i = 0; i < settings.blobs; ++i) {
    std::vector<std::uint64_t> words(settings.blob_bytes * (60 + random() % 81) / 800 + 1);
    std::ranges::generate(words, std::ref(random));
    const Payload bytes{Buffer::adopt(std::move(words))};
    blobs.push_back(Blob::of(flatten_into(MutableBuffer::for_transfer(size_of(bytes)), bytes)));
  }
  return blobs;
}

void run_node(const Settings& settings, int node, std::vector<Blob> blobs,
              std::barrier<>& round_end) {
  const std::string folder = fmt::format("{}/node{}", settings.folder, node);
  std::unique_ptr<Layout> layout;
  if (settings.layout == "store") {
    layout = std::make_unique<StoreLayout>(folder, settings.buffered);
  } else {
    layout = std::make_unique<FilesLayout>(folder, settings.buffered);
  }
  std::mt19937_64 random(node);
  for (std::uint64_t round = 0; round < settings.rounds; ++round) {
    std::ranges::shuffle(blobs, random);
    if (round >= 2) layout->erase(round - 2, blobs.size());
    layout->write(round, blobs);
    round_end.arrive_and_wait();
  }
}

void time_log_syncs(const std::stop_token& stop, const std::string& folder,
                    std::vector<double>& seconds) {
  const auto disk = require(open_posix_disk(folder));
  const auto log = require(disk->open("log", {.create = true}));
  const std::vector<std::byte> entry(256);
  while (!stop.stop_requested() || seconds.empty()) {
    const auto start = Clock::now();
    require(log->write(seconds.size() * entry.size(), entry));
    require(log->sync());
    seconds.push_back(seconds_since(start));
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

void read_last_round(const Settings& settings, double gigabytes) {
  auto start = Clock::now();
  std::deque<StoreLayout> stores;
  for (int node = 0; node < settings.nodes; ++node)
    stores.emplace_back(fmt::format("{}/node{}", settings.folder, node), settings.buffered);
  const double restart_seconds = seconds_since(start) / settings.nodes;

  start = Clock::now();
  const double cpu_before = cpu_seconds();
  std::deque<std::jthread> nodes;
  for (StoreLayout& store : stores)
    nodes.emplace_back([&] { store.read(settings.rounds - 1, settings.blobs); });
  nodes.clear();
  fmt::print("a node restarts in {:.1f} ms; reading: {:.2f} GB/s, {:.2f} CPU s/GB\n",
             restart_seconds * 1e3, gigabytes / seconds_since(start),
             (cpu_seconds() - cpu_before) / gigabytes);
}

void run(const Settings& settings) {
  const std::vector<Blob> blobs = make_blobs(settings);
  double gigabytes = 0;
  for (const Blob& blob : blobs) gigabytes += static_cast<double>(blob.bytes.size()) / 1e9;
  const auto rounds = static_cast<double>(settings.rounds * settings.nodes);
  gigabytes *= rounds;

  std::vector<double> syncs;
  std::jthread log(time_log_syncs, settings.folder + "/log", std::ref(syncs));
  const auto start = Clock::now();
  const double cpu_before = cpu_seconds();
  std::barrier round_end(settings.nodes);
  std::vector<std::jthread> nodes(settings.nodes);
  for (int node = 0; node < settings.nodes; ++node)
    nodes[node] = std::jthread([&, node] { run_node(settings, node, blobs, round_end); });
  nodes.clear();
  const double seconds = seconds_since(start);
  const double cpu = cpu_seconds() - cpu_before;
  log = {};

  std::ranges::sort(syncs);
  fmt::print(
      "{:.2f} GB/s, {:.0f} blobs/s, {:.2f} CPU s/GB; log sync median {:.1f} ms, worst {:.0f} ms\n",
      gigabytes / seconds, rounds * static_cast<double>(blobs.size()) / seconds, cpu / gigabytes,
      syncs[syncs.size() / 2] * 1e3, syncs.back() * 1e3);
  if (settings.layout == "store")
    read_last_round(settings, gigabytes / static_cast<double>(settings.rounds));
}

}  // namespace
}  // namespace tarn::storage

int main(int argc, char** argv) {
  tarn::storage::Settings settings;
  CLI::App app("Measures how fast nodes that share a disk store blobs.");
  app.option_defaults()->always_capture_default();
  app.add_option("folder", settings.folder, "A new folder, which is removed afterwards")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--layout", settings.layout, "Tarn's store, or a file for each blob")
      ->check(CLI::IsMember({"store", "files"}));
  app.add_flag("--buffered", settings.buffered, "Go through the page cache");
  app.add_option("--nodes", settings.nodes)->check(CLI::PositiveNumber);
  app.add_option("--rounds", settings.rounds)->check(CLI::PositiveNumber);
  app.add_option("--blobs", settings.blobs, "For each node and round")->check(CLI::PositiveNumber);
  app.add_option("--blob-bytes", settings.blob_bytes, "The mean size")
      ->check(CLI::Range(1, 16 << 20));
  CLI11_PARSE(app, argc, argv);
  std::filesystem::create_directories(settings.folder);
  tarn::storage::run(settings);
  std::filesystem::remove_all(settings.folder);
}
