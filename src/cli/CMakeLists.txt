find_package(CLI11 REQUIRED)

tarn_part(commands tarn_runs tarn_backup tarn_os tarn_net tarn_placement tarn_server tarn_store CLI11::CLI11 absl::strings
          nlohmann_json::nlohmann_json)
file(GLOB backup_sources CONFIGURE_DEPENDS backup/*.cpp)
target_sources(tarn_commands PRIVATE ${backup_sources})

add_executable(tarn_cli programs/tarn.cpp)
set_target_properties(tarn_cli PROPERTIES OUTPUT_NAME tarn)
target_link_libraries(tarn_cli PRIVATE tarn_commands)
add_dependencies(tarn_cli tarn-files tarn-node tarn-worker)  # The worker brings the libraries of `tarn c++`.

set_property(SOURCE compile.cpp PROPERTY COMPILE_DEFINITIONS
  "TARN_CLANG_VERSION=\"${TARN_CLANG_VERSION}\""
  "TARN_GCC_VERSION=\"${CMAKE_CXX_COMPILER_VERSION}\""
  "TARN_GCC_PLUGIN_OPTION=\"${TARN_GCC_PLUGIN_OPTION}\""
  "TARN_COMPILE_OPTIONS=\"$<JOIN:${TARN_PROGRAM_COMPILE_OPTIONS}, >\""
  "TARN_LINK_OPTIONS=\"$<JOIN:${TARN_PROGRAM_LINK_OPTIONS}, > ${TARN_PROGRAM_SOURCES}\"")
