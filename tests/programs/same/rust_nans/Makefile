CARGO = cargo
OUT   = target

.PHONY: rust_nans
rust_nans:
	$(CARGO) install --quiet --locked --force --no-track --path . --target-dir $(OUT)/cargo --root $(OUT)/cargo
	mv $(OUT)/cargo/bin/$@ $(OUT)/$@
