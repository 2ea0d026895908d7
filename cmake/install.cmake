# Install rules: headers, libraries, the CMake and pkg-config packages and, with FURLONG_BUILD_NODE, the daemons.

include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/furlong)
set(libraries furlong_core furlong_os furlong_metrics furlong_segment furlong_client furlong_c)
if(TARGET furlong_publisher)
  list(APPEND libraries furlong_publisher furlong_files furlong_backtest)
endif()

install(DIRECTORY include/furlong TYPE INCLUDE)
install(TARGETS ${libraries} EXPORT furlong INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(EXPORT furlong NAMESPACE furlong:: FILE furlong-targets.cmake DESTINATION ${package_directory})
write_basic_package_version_file(furlong-config-version.cmake COMPATIBILITY SameMinorVersion)
install(FILES cmake/furlong-config.cmake ${PROJECT_BINARY_DIR}/furlong-config-version.cmake
        DESTINATION ${package_directory})

# Installs <name>.pc. Its paths are relative to its own location, so that `cmake --install --prefix` works.
function(furlong_install_pkg_config name description link_flags)
  file(RELATIVE_PATH relative_include_directory ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig ${CMAKE_INSTALL_FULL_INCLUDEDIR})
  configure_file(cmake/furlong.pc.in ${name}.pc @ONLY)
  install(FILES ${PROJECT_BINARY_DIR}/${name}.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
endfunction()
set(client_flags "-lfurlong_client -lfurlong_segment -lfurlong_metrics -lfurlong_os -lfurlong_core")
furlong_install_pkg_config(furlong "C++20 subscriber" ${client_flags})
furlong_install_pkg_config(furlong-c "C subscriber" "-lfurlong_c")
if(TARGET furlong_publisher)
  furlong_install_pkg_config(furlong-publisher "C and C++20 publisher" "-lfurlong_publisher -lfurlong_core")
  get_target_property(file_flags furlong_files FURLONG_LINK_FLAGS)
  furlong_install_pkg_config(furlong-backtest "C++20 backtests"
                             "-lfurlong_backtest -lfurlong_files ${client_flags} ${file_flags}")
endif()

install(FILES LICENSE TYPE DOC RENAME copyright)
install(DIRECTORY docs examples TYPE DOC OPTIONAL PATTERN __pycache__ EXCLUDE)

if(FURLONG_BUILD_NODE)
  install(TARGETS furlong_cli)
  foreach(role publisher receiver recovery)
    set(other_units "")
    if(role STREQUAL publisher)
      set(other_units " furlong-recovery@%i.service")
    endif()
    configure_file(deploy/systemd/furlong.service.in furlong-${role}@.service @ONLY)
    install(FILES ${PROJECT_BINARY_DIR}/furlong-${role}@.service DESTINATION lib/systemd/system)
  endforeach()
  install(FILES deploy/systemd/furlong-recorder@.service DESTINATION lib/systemd/system)
  install(FILES deploy/systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME furlong.conf)
  install(FILES deploy/systemd/sysctl.conf DESTINATION lib/sysctl.d RENAME 50-furlong.conf)
  install(DIRECTORY deploy/prometheus DESTINATION ${CMAKE_INSTALL_DATADIR}/furlong OPTIONAL)
  include(cmake/debian_package.cmake)
endif()
