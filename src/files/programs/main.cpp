// `tarn import` and its kin run this, with the command's name as its first argument.

#include <fmt/format.h>

#include <cstdlib>
#include <span>

#include "base/os/output.hpp"
#include "files/nodes/tasks.hpp"
#include "files/programs/commands.hpp"
#include "files/programs/printable.hpp"
#include "node/keeper.hpp"
#include "node/literal_arguments.hpp"

namespace {

// The library finds its cluster through the environment.
void add_cluster_options(CLI::App& command) {
  const auto use_file = [](const std::string& file) { setenv("TARN_CLUSTER", file.c_str(), 1); };
  const auto use_folder = [=](const std::string& folder) { use_file(folder + "/cluster.toml"); };
  auto* by_file = command.add_option_function<std::string>(
      "--cluster", use_file, "A cluster.toml [default: $TARN_CLUSTER]");
  command.add_option_function<std::string>("--dir", use_folder, "A local cluster's folder")
      ->type_name("DIR")
      ->excludes(by_file->type_name("FILE"));
}

}  // namespace

int main(int argc, char** argv) {
  namespace files = tarn::files;
  constexpr const char* kVersion = "tarn " TARN_VERSION;
  CLI::App app("The commands of `tarn` that work on arrays.", "tarn");
  app.set_version_flag("--version", kVersion);
  app.require_subcommand(1);
  for (const auto& [name, define] : {std::pair{"import", &files::define_import},
                                     {"export", &files::define_export},
                                     {"set", &files::define_set},
                                     {"stats", &files::define_stats},
                                     {"ls", &files::define_ls},
                                     {"cp", &files::define_cp},
                                     {"tag", &files::define_tag},
                                     {"rm", &files::define_rm},
                                     {"undelete", &files::define_undelete}}) {
    CLI::App& command = *app.add_subcommand(name);
    command.set_version_flag("--version", kVersion);
    define(command);
    add_cluster_options(command);
  }
  try {
    if (argc == 2 && argv[1] == tarn::node::kFileCommand) files::serve_worker();
    tarn::node::parse_literally(app, std::span(argv, argc).subspan(1));
    tarn::os::finish_output();
    return EXIT_SUCCESS;
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  } catch (const std::exception& error) {
    std::fflush(stdout);
    fmt::print(stderr, "tarn {}: {}\n", argv[1], files::printable(error.what()));
    return EXIT_FAILURE;
  }
}
