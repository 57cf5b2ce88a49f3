// Prints the SPI transfers of Semtech's driver for the cases of `spi_bytes_equal_those_of_semtech`, one per line.

#include <assert.h>
#include <stdio.h>
#include <string.h>

#include "ral_sx126x.h"
#include "ral_sx126x_bsp.h"
#include "ralf_sx126x.h"
#include "sx126x.h"
#include "sx126x_hal.h"

#define CHECK(call) assert((call) == 0)
#define INTERRUPTS (SX126X_IRQ_TX_DONE | SX126X_IRQ_RX_DONE | SX126X_IRQ_CRC_ERROR | SX126X_IRQ_TIMEOUT)

typedef struct {
    uint32_t frequency_hz, bit_rate;
    uint16_t preamble_bytes;
    int8_t power_dbm;
    bool has_tcxo;
    sx126x_tcxo_ctrl_voltages_t tcxo_voltage;
} test_case_t;

static void print_bytes(const uint8_t* bytes, uint16_t length) {
    for (uint16_t index = 0; index < length; index++) printf("%02x", bytes[index]);
}

sx126x_hal_status_t sx126x_hal_write(const void* context, const uint8_t* command, const uint16_t command_length,
                                     const uint8_t* data, const uint16_t data_length) {
    print_bytes(command, command_length);
    print_bytes(data, data_length);
    puts("");
    return SX126X_HAL_STATUS_OK;
}

// Answers with the reset values of the registers that are read, and with a payload of 5 bytes at offset 0.
sx126x_hal_status_t sx126x_hal_read(const void* context, const uint8_t* command, const uint16_t command_length,
                                    uint8_t* data, const uint16_t data_length) {
    memset(data, 0, data_length);
    sx126x_hal_write(context, command, command_length, data, data_length);
    if (command[0] == 0x1d) data[0] = command[1] == 0x08 && command[2] == 0xd8 ? 0xc8 : 0x01;
    if (command[0] == 0x13) data[0] = 5;
    return SX126X_HAL_STATUS_OK;
}

void ral_sx126x_bsp_get_tx_cfg(const void* context, const ral_sx126x_bsp_tx_cfg_input_params_t* input,
                               ral_sx126x_bsp_tx_cfg_output_params_t* output) {
    output->pa_cfg = (sx126x_pa_cfg_params_t){.pa_duty_cycle = 4, .hp_max = 7, .device_sel = 0, .pa_lut = 1};
    output->pa_ramp_time = SX126X_RAMP_40_US;
    output->chip_output_pwr_in_dbm_configured = input->system_output_pwr_in_dbm;
}

// The other functions of a board keep their defaults, or are not called.
sx126x_hal_status_t sx126x_hal_reset(const void* context) { return SX126X_HAL_STATUS_OK; }
sx126x_hal_status_t sx126x_hal_wakeup(const void* context) { return SX126X_HAL_STATUS_OK; }
void ral_sx126x_bsp_get_ocp_value(const void* context, uint8_t* value) {}

static void record_case(test_case_t test_case) {
    const uint8_t sync_word[] = {0xc1, 0x94, 0xc1}, payload[] = {1, 2, 3};
    const ralf_t modem = {.ral = {.driver = {.stop_timer_on_preamble = ral_sx126x_stop_timer_on_preamble,
                                             .set_pkt_type = ral_sx126x_set_pkt_type,
                                             .set_rf_freq = ral_sx126x_set_rf_freq,
                                             .set_tx_cfg = ral_sx126x_set_tx_cfg,
                                             .set_gfsk_mod_params = ral_sx126x_set_gfsk_mod_params,
                                             .set_gfsk_pkt_params = ral_sx126x_set_gfsk_pkt_params,
                                             .set_gfsk_crc_params = ral_sx126x_set_gfsk_crc_params,
                                             .set_gfsk_sync_word = ral_sx126x_set_gfsk_sync_word,
                                             .set_gfsk_whitening_seed = ral_sx126x_set_gfsk_whitening_seed}}};
    ralf_params_gfsk_t parameters = {
        .mod_params = {.br_in_bps = test_case.bit_rate,
                       .fdev_in_hz = test_case.bit_rate / 2,
                       .bw_dsb_in_hz = 2 * test_case.bit_rate + 17000,
                       .pulse_shape = RAL_GFSK_PULSE_SHAPE_BT_05},
        .pkt_params = {.preamble_len_in_bits = 8 * test_case.preamble_bytes,
                       .preamble_detector = RAL_GFSK_PREAMBLE_DETECTOR_MIN_16BITS,
                       .sync_word_len_in_bits = 24,
                       .address_filtering = RAL_GFSK_ADDRESS_FILTERING_DISABLE,
                       .header_type = RAL_GFSK_PKT_VAR_LEN,
                       .pld_len_in_bytes = 255,
                       .crc_type = RAL_GFSK_CRC_2_BYTES_INV,
                       .dc_free = RAL_GFSK_DC_FREE_WHITENING},
        .sync_word = sync_word,
        .rf_freq_in_hz = test_case.frequency_hz,
        .crc_seed = 0x1d0f,
        .crc_polynomial = 0x1021,
        .whitening_seed = 0x1ff,
        .output_pwr_in_dbm = test_case.power_dbm,
    };
    uint8_t buffer[255];
    uint16_t value;
    sx126x_chip_status_t status;

    puts("# initialize");
    CHECK(sx126x_set_reg_mode(NULL, SX126X_REG_MODE_DCDC));
    CHECK(sx126x_set_dio2_as_rf_sw_ctrl(NULL, true));
    if (test_case.has_tcxo) {
        CHECK(sx126x_set_dio3_as_tcxo_ctrl(NULL, test_case.tcxo_voltage, sx126x_convert_timeout_in_ms_to_rtc_step(5)));
        CHECK(sx126x_clear_device_errors(NULL));
        CHECK(sx126x_cal(NULL, SX126X_CAL_ALL));
    }
    CHECK(sx126x_cfg_rx_boosted(NULL, true));
    CHECK(sx126x_cal_img_in_mhz(NULL, test_case.frequency_hz / 1000000, test_case.frequency_hz / 1000000 + 1));
    CHECK(ralf_sx126x_setup_gfsk(&modem, &parameters));
    CHECK(sx126x_set_dio_irq_params(NULL, INTERRUPTS, INTERRUPTS, SX126X_IRQ_NONE, SX126X_IRQ_NONE));
    CHECK(sx126x_set_buffer_base_address(NULL, 0, 0));
    CHECK(sx126x_set_rx_tx_fallback_mode(NULL, SX126X_FALLBACK_STDBY_XOSC));
    CHECK(sx126x_set_standby(NULL, SX126X_STANDBY_CFG_XOSC));
    CHECK(sx126x_read_register(NULL, 0x06c0, buffer, 8));
    CHECK(sx126x_get_device_errors(NULL, &value));

    puts("# transmit");
    CHECK(sx126x_set_standby(NULL, SX126X_STANDBY_CFG_XOSC));
    CHECK(sx126x_clear_irq_status(NULL, INTERRUPTS));
    parameters.pkt_params.pld_len_in_bytes = sizeof payload;
    CHECK(ral_sx126x_set_gfsk_pkt_params(NULL, &parameters.pkt_params));
    CHECK(sx126x_write_buffer(NULL, 0, payload, sizeof payload));
    CHECK(sx126x_set_tx(NULL, 100));

    puts("# receive");
    CHECK(sx126x_clear_irq_status(NULL, INTERRUPTS));
    parameters.pkt_params.pld_len_in_bytes = 255;
    CHECK(ral_sx126x_set_gfsk_pkt_params(NULL, &parameters.pkt_params));
    CHECK(sx126x_set_rx_with_timeout_in_rtc_step(NULL, SX126X_RX_CONTINUOUS));
    CHECK(sx126x_get_status(NULL, &status));
    CHECK(sx126x_get_irq_status(NULL, &value));
    CHECK(sx126x_clear_irq_status(NULL, INTERRUPTS));
    CHECK(ral_sx126x_get_pkt_payload(NULL, sizeof buffer, buffer, &value));
}

int main(void) {
    record_case((test_case_t){869525000, 50000, 5, 22, false});
    record_case((test_case_t){869450001, 38400, 4, -9, true, SX126X_TCXO_CTRL_1_8V});
    record_case((test_case_t){433920000, 77777, 8, 10, true, SX126X_TCXO_CTRL_2_2V});
    record_case((test_case_t){915000000, 100000, 26, 14, true, SX126X_TCXO_CTRL_3_3V});
    return 0;
}
