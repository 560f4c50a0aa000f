# As in tests/library, stencil_test starts the clusters and runs these programs on them.
add_library(stencil_scenario_main OBJECT ../library/scenarios/scenario.cpp)
target_include_directories(stencil_scenario_main PUBLIC ../library/scenarios)
target_link_libraries(stencil_scenario_main PUBLIC tarn::tarn tarn_test_support GTest::gmock)

tarn_test(stencil tarn_test_support)
target_compile_definitions(stencil_test PRIVATE PROGRAMS="${PROJECT_BINARY_DIR}/tests/stencil-")

function(add_scenarios name folder level)
  file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.cpp)
  add_executable(stencil-${name} ${sources})
  target_link_libraries(stencil-${name} PRIVATE stencil_scenario_main)
  target_compile_options(stencil-${name} PRIVATE -g0 -${level})
  set_target_properties(stencil-${name} PROPERTIES UNITY_BUILD OFF)  # Loops take most of the time.
  set_target_properties(stencil-${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                   ${PROJECT_BINARY_DIR}/tests)
  add_dependencies(stencil_test stencil-${name})
endfunction()

add_scenarios(scenarios scenarios O2)
# What these check depends on how the compiler treats a body.
foreach(level O0 O2 O3)
  add_scenarios(${level} compiled ${level})
endforeach()
# A sanitizer's checks rule out a body's dense version. Here the runtime has them and bodies don't,
# so that they see its dense rows too.
if(TARN_SANITIZE)
  add_library(stencil_unchecked INTERFACE)
  target_compile_options(stencil_unchecked INTERFACE -fno-sanitize=all)
  add_scenarios(unchecked compiled O2)
  target_link_libraries(stencil-unchecked PRIVATE tarn::tarn stencil_unchecked)
  target_compile_definitions(stencil_test PRIVATE HAS_UNCHECKED_BODIES)
endif()
add_scenarios(middle middle O2)
target_sources(stencil-middle PRIVATE compiled/vector_stencils.cpp numbers/unguarded_sweeps.cpp)
add_scenarios(numbers numbers O3)
add_scenarios(native numbers O3)
target_compile_options(stencil-native PRIVATE -march=native)
set_target_properties(stencil-native stencil-middle stencil-O0 stencil-O3 PROPERTIES EXPORT_COMPILE_COMMANDS OFF)

add_executable(stencil-plans plans/main.cpp plans/in_steps.cpp)
target_link_libraries(stencil-plans PRIVATE tarn::tarn $<TARGET_NAME_IF_EXISTS:stencil_unchecked>)
target_compile_options(stencil-plans PRIVATE -g0 -O3)
target_compile_definitions(stencil-plans PRIVATE RUNTIME_IS_SANITIZED=$<IF:$<TARGET_EXISTS:stencil_unchecked>,true,false>)
set_target_properties(stencil-plans PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
add_dependencies(stencil_test stencil-plans)
