# find_package(furlong [COMPONENTS client c publisher recording backtest]). Each component is the target
# furlong::<component>, and none needs another package. The last three exist only if Furlong was built with
# FURLONG_BUILD_NODE.

include("${CMAKE_CURRENT_LIST_DIR}/furlong-targets.cmake")

foreach(furlong_component IN LISTS furlong_FIND_COMPONENTS)
  if(TARGET furlong::${furlong_component})
    set(furlong_${furlong_component}_FOUND TRUE)
  else()
    set(furlong_${furlong_component}_FOUND FALSE)
    if(furlong_FIND_REQUIRED_${furlong_component})
      set(furlong_FOUND FALSE)
      string(CONCAT furlong_NOT_FOUND_MESSAGE "component ${furlong_component} is not installed; the components are "
                    "client, c and, if Furlong was built with FURLONG_BUILD_NODE=ON, publisher, recording and backtest")
    endif()
  endif()
endforeach()
