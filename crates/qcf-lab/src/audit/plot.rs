//! The SVG plot of linkability against relay delay, with one line for each load.

use super::linkability::{DELAYS_MS, LOADS_PER_S, Point};

const COLORS: [&str; LOADS_PER_S.len()] = ["#b2182b", "#c77400", "#1b7837", "#2166ac"];
const LEFT: f64 = 70.0;
const RIGHT: f64 = 570.0;
const TOP: f64 = 60.0;
const BOTTOM: f64 = 360.0;

pub fn draw_linkability(points: &[Point]) -> String {
    let mut elements = vec![
        r#"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 700 420" font-family="sans-serif" font-size="13">"#.into(),
        r#"<rect width="700" height="420" fill="white"/>"#.into(),
        draw_text(LEFT, 24.0, r#"font-size="16""#, "Notices linked to their client by timing"),
        draw_text(LEFT, 44.0, "", "One server and a passive tap on the relay's clients. Solid: simulated. Dashed: exact."),
        draw_text((LEFT + RIGHT) / 2.0, BOTTOM + 44.0, r#"text-anchor="middle""#, "Mean relay delay (ms)"),
    ];
    for percent in (0..=100).step_by(25) {
        let y = map_rate(f64::from(percent) / 100.0);
        elements.push(format!(r##"<path d="M{LEFT} {y}H{RIGHT}" stroke="#ddd"/>"##));
        elements.push(draw_text(
            LEFT - 10.0,
            y + 4.0,
            r#"text-anchor="end""#,
            &format!("{percent}%"),
        ));
    }
    for delay_ms in DELAYS_MS {
        elements.push(draw_text(
            map_delay(delay_ms),
            BOTTOM + 20.0,
            r#"text-anchor="middle""#,
            &delay_ms.to_string(),
        ));
    }
    for (index, (load, color)) in LOADS_PER_S.into_iter().zip(COLORS).enumerate() {
        let draw_line = |get_rate: fn(&Point) -> f64, style: &str| {
            let series = points.iter().filter(|point| point.sends_per_s == load);
            let vertices: String = series
                .map(|point| {
                    format!("{:.1},{:.1} ", map_delay(point.delay_ms), map_rate(get_rate(point)))
                })
                .collect();
            format!(r#"<polyline points="{vertices}" fill="none" stroke="{color}" {style}/>"#)
        };
        elements.push(draw_line(|point| point.success_rate, r#"stroke-width="2.5""#));
        elements.push(draw_line(|point| point.bound, r#"stroke-dasharray="4 4""#));
        let y = TOP + 10.0 + 22.0 * index as f64;
        elements.push(draw_text(
            RIGHT + 20.0,
            y,
            &format!(r#"fill="{color}""#),
            &format!("{load} notices/s"),
        ));
    }
    elements.join("\n") + "\n</svg>\n"
}

fn draw_text(x: f64, y: f64, style: &str, text: &str) -> String {
    format!(r#"<text x="{x:.1}" y="{y:.1}" {style}>{text}</text>"#)
}

fn map_delay(delay_ms: u64) -> f64 {
    let scale = |delay_ms: u64| (delay_ms as f64 / DELAYS_MS[0] as f64).ln();
    LEFT + (RIGHT - LEFT) * scale(delay_ms) / scale(DELAYS_MS[DELAYS_MS.len() - 1])
}

fn map_rate(rate: f64) -> f64 {
    BOTTOM - (BOTTOM - TOP) * rate
}
