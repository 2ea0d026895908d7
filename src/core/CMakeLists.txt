furlong_add_component(core)
