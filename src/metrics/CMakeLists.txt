furlong_add_component(metrics furlong::os)
