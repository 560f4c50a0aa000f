find_package(CLI11 REQUIRED)

tarn_part(commands tarn_os tarn_net tarn_catalog CLI11::CLI11 absl::strings
          nlohmann_json::nlohmann_json)

add_executable(tarn_cli programs/tarn.cpp)
set_target_properties(tarn_cli PROPERTIES OUTPUT_NAME tarn)
target_link_libraries(tarn_cli PRIVATE tarn_commands)
add_dependencies(tarn_cli tarn-node)

# `tarn c++` gives a program the options that tarn::tarn does.
set(compile_options "-ffp-contract=off -Werror=format")
set(link_options
    "LINKER:--wrap=main $<JOIN:$<TARGET_PROPERTY:tarn_globals_link,INTERFACE_LINK_OPTIONS>, >")
set_property(SOURCE compile.cpp PROPERTY COMPILE_DEFINITIONS
             TARN_COMPILE_OPTIONS="${compile_options}" TARN_LINK_OPTIONS="${link_options}")
