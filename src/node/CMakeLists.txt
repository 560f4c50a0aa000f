pkg_check_modules(seccomp REQUIRED IMPORTED_TARGET libseccomp)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core cpp-httplib)
find_package(CLI11 REQUIRED)

tarn_part(node tarn_runs tarn_backup tarn_os tarn_net tarn_health tarn_failure_detector tarn_server tarn_storage OpenSSL::Crypto absl::strings
          PkgConfig::seccomp PkgConfig::prometheus)

add_executable(tarn-node programs/node.cpp)
add_executable(tarn-confine programs/confine.cpp)
target_link_libraries(tarn-node PRIVATE tarn_node CLI11::CLI11)
target_link_libraries(tarn-confine PRIVATE tarn_node CLI11::CLI11)
add_dependencies(tarn-node tarn-confine)
# With the rest of a batch it would load TLS and HTTP libraries, at the start of every worker.
set_source_files_properties(confinement.cpp keeper.cpp lent_files.cpp refusals.cpp
                            PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
if(TARN_SANITIZE)
  set_property(SOURCE worker_launcher.cpp PROPERTY COMPILE_DEFINITIONS
               TARN_SANITIZER_REPORTS="${TARN_SANITIZER_REPORTS}")
endif()
