// A file process. It runs one task after another for its worker, as an interpreter runs bundles.

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include "caller/dynamic/array.hpp"
#include "caller/dynamic/graphs/request.hpp"
#include "files/nodes/tasks.hpp"
#include "files/zarr/chunks.hpp"
#include "node/keeper.hpp"

namespace tarn::files {
namespace {

using Asked = dynamic::Request::Kind;

class WorkerLink {
 public:
  WorkerLink() {
    if (shared_ == MAP_FAILED) fail("cannot share memory: {}", std::strerror(errno));
  }

  static Buffer next_message() {
    std::string text(next_number(), '\0');
    receive(text.data(), text.size());
    return Buffer::adopt(std::move(text));
  }

  Values get(ElementType type, const std::vector<Region>& boxes) const {
    return {type, {shared_, shared_ + move(Asked::kRead, type, boxes)}};
  }

  void put(const Values& values, const std::vector<Region>& boxes) const {
    std::ranges::copy(values.bytes, shared_);
    move(Asked::kWrite, values.type, boxes);
  }

  void finish(const Buffer& reply) const {
    constexpr Index kWord = sizeof(Index);
    std::ranges::copy(reply.bytes(), shared_);
    ask({.kind = Asked::kKeep, .size = (std::ssize(reply) + kWord - 1) / kWord * kWord});
    ask({});
  }

 private:
  static void receive(void* bytes, std::size_t size) {
    for (std::size_t done = 0; done < size;) {
      const ssize_t got = ::read(node::kOwnRequests, static_cast<char*>(bytes) + done, size - done);
      if (got <= 0) ::_exit(0);
      done += got;
    }
  }

  static Index next_number() {
    Index number = 0;
    receive(&number, sizeof number);
    return number;
  }

  static void ask(const dynamic::Request& request) {
    if (::send(node::kOwnRequests, &request, sizeof request, MSG_NOSIGNAL) < 0) ::_exit(0);
    if (request.kind != Asked::kDone) next_number();
  }

  // Gives the bytes of all the boxes.
  static Index move(Asked kind, ElementType type, const std::vector<Region>& boxes) {
    Index offset = 0;
    for (const Region& box : boxes) {
      const Index size = dynamic::count_of(box.extents) * static_cast<Index>(size_of(type));
      ask({kind, 0, offset, size, dynamic::box_of(box)});
      offset += size;
    }
    return offset;
  }

  std::byte* const shared_ = static_cast<std::byte*>(
      ::mmap(nullptr, node::kSharedBytes, PROT_READ | PROT_WRITE, MAP_SHARED, node::kOwnMemory, 0));
};

// It never empties the file, as a lost node may get here after another has written the same bytes.
void fill_file(const std::string& path, Bytes contents) {
  const std::unique_ptr<FILE, int (*)(FILE*)> file(
      ::fdopen(::open(path.c_str(), O_WRONLY | O_CLOEXEC), "w"), std::fclose);
  if (!file) fail("a node can't open {} to write it", path);
  if (std::fwrite(contents.data(), 1, contents.size(), file.get()) != contents.size() ||
      std::fflush(file.get()) != 0 ||
      ::ftruncate(::fileno(file.get()), std::ssize(contents)) != 0 ||
      ::fsync(::fileno(file.get())) != 0)
    fail("cannot write {}: {}", path, std::strerror(errno));
}

OpenFiles::Answer carry_out(const OpenFiles& task, const WorkerLink& /*worker*/) {
  OpenFiles::Answer all;
  for (const auto& [file, stamp] : task.files) {
    Warnings warnings;
    auto [source, described] = Source::open(file, task.variable, task.readings, warnings);
    if (stamp_of(file) != stamp) fail("{}: it has changed, or is another file on a node", file);
    all.push_back({std::move(source), std::move(described), warnings.texts()});
  }
  return all;
}

ImportTile::Answer carry_out(const ImportTile& task, const WorkerLink& worker) {
  const Values values = task.excerpt.read();
  ImportTile::Answer evidence;
  for (const Excerpt::Piece& piece : task.excerpt.pieces) {
    const Source& source = piece.source;
    in_context("a file has changed, or is another file on a node",
               [&] { source.stamps().check_briefly(); });
    evidence.push_back(source.decoder().evidence());
  }
  worker.put(values, task.boxes);
  return evidence;
}

ExportTile::Answer carry_out(const ExportTile& task, const WorkerLink& worker) {
  std::size_t next = 0;
  for_each_chunk(task.tile, worker.get(task.type, task.boxes), task.chunk,
                 [&](const Shape& /*position*/, const Region& /*cell*/, zarr::Data& bytes) {
                   fill_file(task.files.at(next++),
                             zarr::encoded_chunk(std::move(bytes), task.compression));
                 });
  return {};
}

template <class Task>
Buffer reply_to(const Task& task, const WorkerLink& worker) {
  try {
    return wire::encode_flat(Reply<Task>(carry_out(task, worker)));
  } catch (const std::exception& error) {
    return wire::encode_flat(Reply<Task>(std::string(error.what())));
  }
}

}  // namespace

void serve_worker() {
  const WorkerLink worker;
  while (true) {
    const auto setting = wire::decode<TaskSetting>(WorkerLink::next_message());
    const auto task = wire::decode<FileTask>(WorkerLink::next_message());
    if (!setting || !task || setting->version != TARN_VERSION)
      fail("it is of Tarn {}, unlike yours", TARN_VERSION);
    // If this fails, no file that has a relative path is found with its stamp.
    std::error_code ignored;
    std::filesystem::current_path(setting->folder, ignored);
    worker.finish(std::visit([&](const auto& one) { return reply_to(one, worker); }, *task));
  }
}

}  // namespace tarn::files
